# Defragmenting without a person

**Problem.** A tenant that reached its quota and compacted still refused puts, until a person had defragmented each member and disarmed the alarm.
etcd answers no read while it rewrites its file.

| option | why not, or why |
| --- | --- |
| On a timer, as most operators do | It rewrites files that would gain nothing, and is late for the one that is full |
| Restart the member, and do it at the boot | The cluster is short of a voter for that long |
| Replace the member | A snapshot is the same file, with the same free pages |
| **In the running member, once its clients have gone to the others** | Chosen. It goes on voting and logging. The planner's rolling restart already takes one member at a time, with the leader last |

**When.** Space that each compaction frees is soon used again, so half of the file must stay free for 30 minutes. Near the quota it does not wait.
These thresholds are judgement, and not measured. `TestUpkeep` in `test/faults/healing` runs the case near the quota.

**The alarm.** Each member ends only its own, since only it knows its file. One that is wrong raises it again at the next put.
