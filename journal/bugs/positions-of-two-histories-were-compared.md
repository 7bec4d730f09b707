# Positions of two histories were compared

**Found by** a model tester of the backup store, who tried both ways out of [the block of a copy that is behind its store](a-copy-served-behind-its-store.md).

**How it showed.**
- If the original had run on and taken a snapshot, the override that should keep the members' history opened that snapshot: 0 of the copy's 50 writes stayed.
- After a restore in place gave up 5 writes, `salvage` printed none and exited 0.
- `restore --latest --as` refused to save the store's history if the copy had the higher revision.

**Cause.** A copy uses its original's terms, indexes and revisions for other writes. The plan, the loss and the restore each compared the store's with the members' as if they were of one history. So did the archiving of a plan's tail after an override, which was found by reading.

**Fix.** The plan of such a cluster is made without the backup. A restore's loss keeps no entry for certain, so `salvage` prints every write as `mayBeKept`, and exits 3. The members' revision sets no bound on the latest, and their tail is not archived.

**Not chosen.** Finding the entry at which the two parted. Retention may have removed it from the store, and the members' logs need not reach it.

**Cost.** That salvage also prints the writes from before the copy, and the tenant must compare them. An agent of an earlier release prints them too, but does not mark them all. A loss that is on record already is not corrected.

**Tests.** `plan` `TestRule16AnOverrideBehindTheStoreKeepsTheMembersHistory`, `fleet` `TestARestoreOfAnotherCopysHistoryKeepsNoEntryForCertain`, `operator` `TestNoTailIsArchivedOntoAnotherCopysHistory`.
