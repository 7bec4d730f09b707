# A reused name has no base if its upload is late

**Found by** a model tester of the operator's tools.

**How it showed.** A cluster was deleted and applied again, and written as soon as it opened. `restore --to-revision` of its first write exited 3 for good, though the archive had the entry. No key is lost, and no restore is wrong.

**Cause.** Such a cluster begins 10⁹ revisions on, with a log that begins at an entry of its own. The empty database leads only to entry 0, so nothing led to the entries before its first snapshot.

**Partly fixed.** The source uploads its first database before the cluster opens. The cluster waits 5 s for that, and [a later copy is refused](a-late-base-gave-a-restore-later-writes.md).

**Open.** If the store is down or slow just then, the cluster opens with no base. The moments before its first snapshot can't be restored to, and until that snapshot the store can restore nothing of it.

| way to close it | against |
| --- | --- |
| Open only after the upload | No name could be used again while the store is down |
| Have the source keep its first database until the store takes it | A new file on the volume, which must outlive restarts and moves |
| Make the base from the record when it is needed, since it has no keys | The best, but untried: a third kind of base for restores, retention and rebuilds from the archive, which agents of earlier releases can't make |

**Test.** `operator` `TestAReusedNameHasABaseThoughItsFirstUploadFails` is the expected failure.
