# The order of looks after a zone's loss

**Problem.** In [the run at full size](where-the-time-goes-in-0.1.md), the 225 clusters that were left with one voter ran on one database for 42 s. For 23 s of that they had no step in any queue, and looks at them were 4.9 s apart. The guess was that they waited behind looks at the other 3,400 clusters.

**The guess was right.** Steps were ordered by how exposed a cluster is, but looks were not. Every cluster that took writes joined one line, 16 at a time, and a second voter needs about eight looks in a row. So each of those waited for a whole round of the fleet.

**Options.**

| option | why not, or result |
| --- | --- |
| More looks at once | The operator is short of CPU just then, so each would only take longer |
| Order a look by the class of the cluster's last steps | The first look has none, and it is one more thing for a reconciler to remember |
| **Order it by the voters on record: one, two, or more** | Needs only the record. Only a recovered cluster has fewer than three |

**Measured** with `requorum sim model --clusters 4000 --seed 1`, so the machines are modelled and the operators and their ledger are real. The host was busy with other work, and there is one run of each, so only the size of the difference counts. The old order reproduces the real fleet's 42 s.

| seconds after the fault, for the 225 | half | 90% | last |
| --- | --- | --- | --- |
| Second voter, one line | 45.7 | 45.7 | 60.5 |
| Second voter, by exposure | 17.3 | 20.2 | 40.9 |
| Full size, one line | 46.7 | 76.6 | 87.9 |
| Full size, by exposure | 35.5 | 44.0 | 58.5 |

The least for the median is about 13 s on that host: 3 s until the recoveries had ended, 2 s in the scheduler's queue, 7 s for a detach, an attach and a start, and a moment for the boot. I infer that the last one drew one of the world's attaches of 30 s.

**Cost.** The other clusters' looks wait while these are taken. A cluster that can't get its second voter asks for a look only once a second, and a look that has waited for two minutes climbs a class, so none starves.
