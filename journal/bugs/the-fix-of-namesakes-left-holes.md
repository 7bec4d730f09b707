# The fix of namesakes left three holes

**Found by** a model tester of new fixes, before [that fix](a-new-fleet-guessed-among-namesakes.md) had landed.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A cluster that release ddde32ba had restored from a lost site was deleted. Its name was then blocked, with advice to restore the first site's data | That release did not note whose place the cluster took, so its forerunner seemed unclaimed | `apply` passes over a forerunner if this fleet has itself deleted its likely successor | `cli` `TestTheNameOfADeletedClusterThatTheLastReleaseRestoredIsFree` |
| Such a cluster was restored in place, and deleted. After a second lost site, `restore --all` exited 0 with the first site's data | Any note of a beginning was taken to show that the first was noted too | Only the note of the first opening counts | `backup` `TestARestoreByAnEarlierReleaseLeavesItsPredecessorInDoubt` |
| The `erase` that `backups --all` prints for an unused snapshot also destroyed a deleted namesake's base | It empties the folder, and was refused only for the bases of undeleted clusters | It is refused until that cluster has been erased | `backup` `TestEraseTakesAClustersSeedsAndNoNamesakes` |

The same tester saw `delete` promise to store later writes while an old operator lost them. The message now names that condition, and the loss is a known issue.

A second model then read these fixes. The first trusted a likely successor even if the forerunner was written afterwards, as release ddde32ba did. That fix was [undone later](apply-opened-a-lost-name-empty.md).
