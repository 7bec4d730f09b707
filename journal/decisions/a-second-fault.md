# A rack dies ten seconds after the zone

**Problem.** `storm-then-rack` had a p99 of 18.1 s, and about 16 clusters of five took 9.6 s for no known reason. Four smaller drills had not shown that. It needs a second fault that comes while the
second survivor is still a learner, which on a quiet host lasts a tenth of a second. A storm on an overloaded host caught twelve clusters of five with their second survivor not yet a voter. There were three causes.

**Ten of the seconds are the definition.** Time to writable runs to the start of 10 s of unbroken probes. A cluster that was back after 1.3 s and lost one probe to the rack counts from the
zone, even if it only held an election. The definition stays, and the second fault is measured by each cluster's longest wait.

**A lone voter was looked for again for 3 s,** since no other voter can say that it is gone, and one stale look must not close a sound generation. But a learner that followed it and
has heard nothing for a second is as good a witness. Its word now ends the wait. That has a test of the planner, and was not timed: the runs below caught no cluster in that state.

**A cluster on one member waited its turn with every other volume.** Mirrors have no database, so until a second member runs, that machine's death means a move and a boot. Yet its first move was
`fragile`, like the 150 other moves of clusters that could already recover hot. It now has a class of its own, ahead of those.

| one quiet host, seeds 501 to 503, in turn | ee5b8ee | 3fae543 |
| --- | --- | --- |
| The 23 clusters of three have a second member: p50, s | 20, 19, 23 | **10, 12, 12** |
| and the last of them | 49, 48, 44 | **16, 24, 26** |
| Clusters that the rack found with no second member | 4, 4, 3 | 0, 4, 2 |
| Those that still had to wait for a volume | 4, 4, 2 | 0, 0, 0 |
| Their longest wait, s | 8.7, 9.1, 11.3 | none, 6.5, 7.0 |
| The longest of the others that lost quorum to the rack, s | 1.8, 1.5, 1.3 | 1.3, 1.3, 1.3 |
| All at full size: p99, s | 68, 68, 68 | 68, 67, 67 |

**The target of 3 s is missed for those 0 to 4.** Their volumes had arrived and did not run yet, so they had no learner to speak, and needed a start, a rewrite and a boot. The first move is asked for 3 s after the fault, and a
detach, an attach and a start take 6.5 s more on average, so at 10 s about half can be covered. Asking at once would gain 1.5 s, and would move volumes for a zone that only blinks. A keeper
could speak for a lone voter that has no learner, and save up to 3 s, but its link is silent while the cluster is idle. Neither is built. A rack 60 s after the zone was not run.

Full size is the scheduler's: it takes five calls of a kind a second. In four runs of the six one cluster took 16 to 21 s longer, probably
behind one of the calls that take 30 s.
