# A second proposal's reply said too much

**Found by** a model reader of [the first fix](an-override-flipped-an-answered-transaction.md).

**How it showed.** With the leader paused, a follower proposed `Lock`, `Campaign`, `Proclaim` and `LeaseRevoke` again, and told each client that it was refused. An override from that leader could still have carried them out.

**Cause.** Only puts and transactions were judged.

**Fix.** Every call that changes something is judged. While its first proposal may be in a log, a refusal is withheld. The rule is `gate.InNoLog`.

**Cost.** Those calls get `Unavailable` in place of a refusal, if they were on their way to a leader that was lost.

**Built and undone.** A put with `prev_kv`, a deletion or a transaction with a read can name values that its first proposal never met, and we withheld those replies too. A model tester showed that every death of a leader then failed such writes, among them the Go client's `Mutex`. They are answered again. The values belong to the history that the override gives up, so such a reply is no worse than a read of them.

## Why a refusal can't be given

Take a leader L, and a follower F that forwards it a write. L logs it after an entry of its own, and is cut off.

1. F had got both entries, counted its own copy, and answered by them.
2. F had got neither. It proposes the write again under the next leader, with another result.

All but L are then lost, and a person overrides. L's disk is the same in both runs, so the override does the same. If it drops the write, run 1 loses an acknowledged write that its source held. If it keeps it, any result that run 2 gave is contradicted. More syncs at L only move that moment.

The runs differ only if F tells somebody outside the cluster, before it answers, where L's term ended. The ledger could hold that, and an override could cut L's log there. That is not built. It would shorten logs in an override, and the answer would still be withheld while the ledger is down.

So while the ledger is down, no design has all three of these: an override keeps every acknowledged write that its source holds, an election fails no call, and no reply is contradicted. The same two runs hold for the values that a reply names, and for its revision, which every reply has. The first is kept whole. The second gives way for a refusal or a branch, and the third for values and revisions.

## Three more designs, none built

- **The members note where each term ended.** They know already, from their logs. But the override that does the harm is one for which only L is left, and L was never told.
- **L says so once it has cut its log.** That helps only if L returns within the call's second, and any other voter may still hold the entry. It does nothing for a leader that has died.
- **An override drops what its source does not know to be committed.** No first proposal would then be applied, and every refusal could be given. But run 1 would lose an acknowledged write that its source held, only to spare a retry.

**What remains.** After such an override, a write has another revision than its reply named, and may have replaced other values.

**Tests.** `TestNoKindOfWriteIsRefusedWhileALostLeaderMayHaveLoggedIt`, `TestASecondProposalIsAnsweredOnlyIfTheFirstCanWriteNothingElse`, and two weakened forms of rule 20. `TestAWriteThatOutlastsAnOverrideReplacedWhatItsReplyNamed` shows what remains, as an expected failure.
