# A restore after a rebuild of the ledger counted no loss

**Found by** a model tester of the operator's tools, as a lead.

**How it showed.** `overrides` said "none is known" of a restore that had given up 50 revisions.

**Cause.** The count leaves out the revisions below the record's `MinRevision`, since an override leaps over those. A rebuild sets that to the revision which the cluster has reached, with no leap.

**Fix.** The revisions of the store's last era count too, if that reaches `MinRevision`. Earlier eras don't, since an earlier override may have given them up.

**Test.** `acceptance` `TestARestoreAfterARebuildOfTheLedgerCountsWhatItGivesUp`.
