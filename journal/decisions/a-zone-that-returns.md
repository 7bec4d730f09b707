# A zone that returns is not copied again

**The problem.** A zone was away for 60 s, and a cluster changed by a few kilobytes. Its member there was replaced by a whole copy. When the zone came back,
the old volume was deleted, and rebalancing made a second whole copy beside it. Regional volumes moved out for nothing, and were copied back too. For the full
fleet that is 20 TB, where an hour's writes are 0.36 TB.

## Bringing the old volume back

| option | why not |
| --- | --- |
| Never replace a member whose zone is away | A zone may be gone for good, and the cluster would run on two databases until someone said so |
| Keep the absent member in the membership, as a learner | etcd can't demote a voter. A recovery removes it anyway, and that is 600 of the clusters |
| Begin a new generation for it, since volumes already rejoin those with their data | Every healthy cluster would drop to one voter for a moment |
| Make a new volume on the same machine from the old one's files | No network, but a whole copy on the disk, and twice the room |
| **Give the volume a new member ID in the same generation** | Chosen. The rewrite was there already: it writes a new log, and links the database |

Until now a rewrite always raised the generation, which is what made late requests harmless. Within a generation the member ID must rise instead.

A seal is by generation too, and never lifts. Lifting it for a new ID would have let a late rewrite undo a recovery's seal. So a volume that may return is not sealed through the
open generation. Its old member can do no harm meanwhile, since its removal was committed. But a seal that was ordered and arrived late would stop the
readmitted voter, and make the ledger look old. So a volume is turned down on record first, and is never taken back after that.

The record has no new field: the reason for retirement says that the volume was only away. So an older operator still reads every record, and volumes that it retired can return.

**The replacement stays until the end.** Evicting it at once is simpler, and then a zone that flaps costs a new copy each time. The returned member is an extra learner for 10 s instead.

## Feeding it

A leader keeps 10,000 to 50,000 entries in memory. That covers an hour of an average cluster, 27,000 writes, and not of a busy one.

| option | |
| --- | --- |
| Keep more in memory | An hour of the busiest cluster is 6 GB, in every member |
| Have the leader read old log files | It would stall Raft's loop, and the leader may be the replacement, which has no old log |
| Append the archive to the log in the rewrite | A boot holds its whole log in memory |
| **Hand archived entries to the running joiner's Raft** | Chosen. It takes a few segments of memory, and Raft itself checks that each batch follows the last |

## Regional volumes

They move back as themselves. The cluster is a voter short for one move and one boot, as in a restart, which a copy avoids. So a database under 16 MiB is still copied.

## What it gained

One host with 32 cores, at a load average of 35 to 60 from other work; one run each.

| case | before | after |
| --- | --- | --- |
| 72 MB, zonal, 60 s away: written in the returned zone | The whole database | 2 MB, and spread again after 13.5 s |
| The same, regional | The whole database | 4 MB, after 28 s |
| `scenarios/zone-returns.yaml`: copied for the return | One copy for each cluster | Nothing. Spread again after 15 s. Two of eight clusters needed the archive |
| 660 MB, and an average cluster's hour of writes while away (about 27,000, with 89 MB of values) | The whole database | Nothing copied, and 96 MB read from the archive |

So a returned member costs 1.08 times the values that it missed. For the fleet's hour that is 0.39 of 20 TB, or 1.9%. That figure is arithmetic, not a run.

The time is then the boots: each reads its database from a cold disk. 20 TB on 336 machines at 125 MB/s is 8 minutes.

## Wrong guesses

- We took a removed member that still runs for harmless. After a partition it hears of its removal and ends. Its agent took that for a crash, read its whole database for damage, and restarted it, over and over.
- Rebalancing begins 10 s after the last machine has returned, which we took to mean the zone. One rack can be later. It now waits for a volume in that zone for as long as the copy would take.
- An order to rebalance stands until the operator's next review. That was harmless while it named a member that was replaced. One that moved in a second was moved again, to where it already was.
- Waiting for a full comparison before each promotion held up a lone voter for as long as a compaction ran, about 9 s for each GB.
