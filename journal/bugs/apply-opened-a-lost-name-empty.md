# `apply` opened a lost name empty

**Found by** a model that read [the fixes of namesakes](the-fix-of-namesakes-left-holes.md). The model that mended the first two found the third.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The store had a lost cluster's record and none of its data, as in its first seconds. `apply` opened that name empty | Only data held a name | A record that has opened holds it too, unless it was erased | `cli` `TestALostClusterThatLeftOnlyItsRecordIsNotOpenedEmpty` |
| A fleet of release ddde32ba rehearsed a restore, and deleted that copy. When the original was lost, its `apply` opened the name empty | A deleted likely successor freed the name, whatever the original had written since | It does so only if the original's last entry is older than the copy's opening | `cli` `TestARehearsalUnderTheLastReleaseFreesNoNameThatWasWrittenLater` |
| A cluster that release ddde32ba had restored, and that was then deleted, left its forerunner to be restored unasked | Which came first was judged by their tickets, which two ledgers count apart | It is judged by when they opened | `backup` `TestTwoFleetsTicketsDoNotSayWhichClusterCameFirst` |

**Cost.** `restore --all` exits 3 for a cluster that left only its record, where it had exited 0 with a notice. Its name is blocked until it is deleted and applied again.

**A last case,** which a model tester showed. If the original wrote nothing after such a rehearsal, the name was still freed. Release ddde32ba left the same objects for that as for a true restore and deletion, so no rule can tell them apart. A deleted likely successor now frees no name. The cost is that a true restore's name is blocked once after its deletion, until that record is deleted too. `cli` `TestDeletingWhatTheLastReleaseRestoredFreesNoOriginalsName` shows it, and replaces the test which wanted the name free. The backups stay whole.
