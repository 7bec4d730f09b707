# A repaired log left its copy behind

**Found by** a fixer, from a model tester's lead: after a write had failed on a full disk, the next boot died with
`failed to repair WAL: max entry size limit exceeded`. The fear was that such a member never boots again, and that a cluster whose disks all fill stays down.

**That is ruled out.** Three members on small file systems were left 200 KB each, and took 1.2 MB requests until their logs failed. etcd's message names
the torn record, and not why the repair failed: it first copies the whole segment to `*.wal.broken`, and had no room for that.

| case | while full | once there was room | acknowledged keys lost |
| --- | --- | --- | --- |
| `mirror: all`, full for 25 s | `Blocked` after 17 s, with `no space left on device` | `Healthy` in 2 s | 0 of 202 |
| `mirror: none`, full for 100 s | `Blocked` after 17 s | `Healthy` in 2 s | 0 of 203 |
| One torn member had just room for the copy | It booted, and the others were replaced | Already `Healthy` | 0 of 203 |

**The bug that it showed.** Nothing deleted that copy. Each repair of another segment left 4 MB or more on the volume for as long as the member lived, with
values that the tenant may since have deleted. A power cut can leave a torn end too.

**Fix.** A member deletes such copies before etcd boots, and again after. Nothing reads them: the agent has judged the log's end before each start.

**Test.** `TestABootLeavesNoCopyOfATornLog` in `internal/node/member`, which fails without the fix.

**Not done.** The agent could cut off the torn end itself, so that a boot needs no room for the copy. The member would then fail at its next write, on a disk that is still full.
