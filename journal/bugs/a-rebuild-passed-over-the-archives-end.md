# A rebuild passed over the end of the archive

**Found by** a model tester of the operator's tools.

**How it showed.** A copy of a fleet claimed a store whose archive had 20 writes that it lacked, and was blocked. Its ledger was then lost and rebuilt. The cluster served for 19 s without those writes, and gave their revisions to new ones. A claim that came before the rebuild ended the same way.

**Cause.** The survey compared the volumes with the newest snapshot, but took only a generation from the archive. The block was only in the lost ledger.

**Fix.** The survey reads the store's last entry, unless another installation owns the store. If a majority's logs are sound and no copy goes on from that entry, the record is blocked as a running ledger would block it, so that a restore in place is still possible. That also covers an entry of a generation that an earlier rebuild skipped.

**Wrong guess.** That a log with the entry's term and index, or of a later generation, ends the store's doubt about it. A model tester of the fix had a copy elect a leader in the same term, and another recover once. Both served again. Such a doubt now blocks by itself.

**Not chosen.** To treat the entry like a snapshot's, as a doubt about the record. That would forbid the restore, and would block every rehearsal on a copy.

**Cost.** A few more listings for each cluster in a rebuild. If the store is claimed before the rebuild, no cluster has been compared since, so each needs a restore or an override.

**Tests.** `acceptance` `TestARebuildOpensNoClusterThatLacksItsArchivedWrites`, which fails without the fix; `restate` `TestARebuildOpensNoClusterThatLacksTheStoresLastEntry`; and the blow "ledger lost beside another copy's archive", with a weakened form under rule 16.
