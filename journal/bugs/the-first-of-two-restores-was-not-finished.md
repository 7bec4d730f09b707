# The first of two restores was not finished

**Found by** a model tester of new fixes, as a lead. A model tester of the operator's tools then showed it on real processes, and with a `delete` in place of the second restore.

**How it showed.** A restore in place that nobody waited for was followed within seconds by another. The last writes that the first gave up were never stored, so it could not be undone whole.

**Cause.** The cluster's owner looked only at the last loss on the record.

**Fix.** It goes through each restore that can still be undone. So does a deletion's last backup.

**Test.** `admin` `TestTheFirstOfTwoRestoresIsFinishedToo`, and `acceptance` `TestARestoreCanBeUndoneWholeAfterADeletion`.
