# One failed upload stopped every cluster's backups

**Found by** a model tester of backups and overrides.

**How it showed.** A cluster outgrew a directory store. Its partial uploads stayed and took all the room, so a small cluster got
no backup either.

**Cause.** The directory driver gives an object its name even after an error, and leftovers went only after a success of that
cluster. The same flaw could replace a good copy of a cluster's record with half of one.

**Fix.** A directory's objects are written aside and renamed only when whole. A failed backup deletes what it stored, and the cut-
short files of earlier ones.

**Test.** `TestAFailedUploadFreesTheRoomOfEarlierOnes`, `TestAFailedWriteKeepsTheObjectThatItWouldReplace`, and the stores'
contract.
