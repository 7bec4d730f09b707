# A claim before a rebuild blocked sound clusters

**Found by** a model tester of [the fix](a-rebuild-passed-over-the-archives-end.md) that caused it.

**How it showed.** A fleet's copy claimed the store while its ledger was down, and the ledger was then rebuilt. Every cluster was blocked as behind its store, though its log had the store's last entry. A second claim lifted nothing.

**Cause.** The claim puts that entry in doubt until a member has compared it. A rebuild compares only positions, so it blocks on the doubt alone, and sealed members compared nothing.

**Fix.** The operator has the volumes of a blocked cluster compare their logs with the store. One frees the cluster if it has the store's last entry, with the same time or bytes, and also the entry that the plan guarantees. If that one is no earlier, every recovery keeps both. Otherwise every member's log must have them. A log that does not reach back frees nothing, and nor does any while the store shows a damaged object past its end.

**Wrong guess.** That the plan's guarantee would always reach the store's last entry. A member that is killed has seldom written that its last entry was committed.

**Not chosen.** To refuse a claim while the ledger is down. A ledger may be waiting for the store, and that would not help a cluster whose machines were off during the claim.

**Cost.** A sound cluster is down for about 15 s after such a rebuild, and takes a recovery. Agents of earlier releases can't compare, so theirs wait for an upgrade or an override.

**Tests.** `acceptance` `TestASoundCopyThatClaimsTheStoreBeforeItsRebuildServesAgain` and `operator` `TestABlockEndsOnlyIfARecoveryWillKeepTheStoresLastEntry`, which both failed first; `agent` `TestASealedLogAgreesOnlyWithItsOwnEntry`.
