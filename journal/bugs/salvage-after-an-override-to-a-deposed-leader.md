# `salvage` after an override to a deposed leader

**Found by** [the outside recorder](../decisions/a-check-of-polls-and-verdicts.md): in three runs, `salvage` printed 28 writes that the cluster had kept, and exited 0.

**Cause.** An entry counted as lost if the kept log lacked its position. A write that is proposed again has two positions, and the override kept the first.

| option | verdict |
| --- | --- |
| Drop the source's uncommitted end | It may hold acknowledged writes |
| Read the source's old log at each salvage | That volume may be gone by then |
| Match by ID alone | It would hide a request that was refused in the kept copy, or that took another branch |
| Replay the lost history to learn each branch | It needs a database from before the fork, which a mirror lacks |
| List the requests that took effect, as the source applies them | Chosen. It goes with the revisions that are already noted: 13 bytes each, 1,024 at most |

A listed request is left out if it has one way to write, and no lost write before it touched its keys. Otherwise it is marked `mayBeKept`, and the command exits 3.
The reverse was found by reading: the source has the second proposal, and the deposed leader comes back with the first. Those are marked too.

**Cost.** Operators of 9e8158b refuse a record with the list, and its agents refuse to salvage a forked log by one. Only an override whose source has an uncommitted end makes one.
Writes that a drain uploaded before this change are printed as they were stored.

**Tests.** `etcddir/twice_test.go` rewrites and starts a real source, and reads a written log as a volume, a mirror and remnants. The recorder has not been run again.
