# The ledger stopped again after a rebuild

**Found by** a model tester of the operator's tools, on plain hosts.

**How it showed.** Seconds after a rebuild that exited 0, every replica stopped: "it has never heard of the cluster on volume ...". Either the rebuild had recorded
[a deleted namesake](a-rebuild-revived-a-deleted-namesake.md), or it had run with the store down and some hosts off, and those returned with a cluster that it had missed.

**Cause.** Any unknown cluster on two machines passed for proof of an old ledger, though a rebuilt one is known to lack what it could not read.

**Fix.** It is proof only if the record on those volumes is from after the last rebuild, which its version shows. Any other cluster is read and put on record, with the rows
that a rebuild would have written for it. A name that had been looked into also rested for an hour, whatever appeared under it. Now each stray volume rests by itself.

**Tests.** `TestOnlyAClusterThatServedSinceTheRebuildShowsItsLedgerOld` and `TestAVolumeThatAppearsIsLookedIntoThoughItsNameJustWas`. Both of the tester's cases now need one rebuild.
