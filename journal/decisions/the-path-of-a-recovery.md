# The path of a hot recovery

**Problem.** With a zone's verdict at 150 ms, the recovery's own stages became most of the outage. The aim was 120 ms for 60 clusters at once, 0.4 s for 600, and 3 s in all for 6,000.
At 86787f8, `storm`'s last recovery ended 0.55 s after the verdict on the quietest run, and a modelled recovery cost the operators about 10 ms of CPU.

**The limit.** One recovery alone needs three writes of the ledger, a freeze, a carry and a gate: about 40 ms with syncs of 1.5 ms. Sixty at once on one host are bound by its CPU. `perf` counted 6.8 core-seconds
between the verdict and the last gate: members 3.8, agents 1.5, operators 0.8, and the drill and gateways 0.8. That includes the other 60 clusters' elections. 120 ms of 32 cores are 3.8 core-seconds.

## How it was measured

Timings on a shared host said little, so most decisions went by counts. `strace -f -y -e trace=fsync,fdatasync` on a drill of one cluster, on a slow disk, shows each sync and what waits for it.
Timers around twenty functions, in a build that was not kept, split up the stages of a whole storm. Few changes were timed alone, and the tables say what is counted.

## Syncs in series

| stage | before | now | how |
| --- | --- | --- | --- |
| Close, decide, open | 6 | 6 | Raft's, and then the holders'. Rule 19 needs both |
| Seal | 3 | 2 | The manifest is overwritten in its sector |
| Carry | 7 | 5 | The same, and the agent's note takes one round. The mirrors' two run beside the log's three |
| The same on one core | 2 | 0 | A sync keeps its core, so the mirrors' proofs took turns with the log. A frozen member now gets four cores |
| Gate | 2 | 1 | The record's copy takes one round |
| First write | 3 | 1 | The member's note of the opening held its only core. It now waits half a second |
| **All** | **23** | **15** | The aim was 13 |

The agent's note of a freeze also lost its two syncs. They ran beside the member's, but were four of a recovery's 28 on the disk. The mark on the volume is the seal, and the note only keeps the next agent from killing the member.

**Two slots lost.** A file with two checksummed slots needs one sync, but it is a new format, and a damaged newest slot looks like a torn write and takes a seal back. Two ways need no new format:

- A manifest padded to 512 bytes is overwritten whole or not at all. Older releases read past the spaces, and it works on a full disk. In place took 0.4 ms here, and a rename 2.2 ms.
- Any other file is written under a second name, and its content and that name are synced at once. Readers look there first, so the rename needs no sync.

The two that remain are in etcd's campaign: its vote and its first entry. Folding them into the opening entries means forging Raft's state, for about 3 ms.

## Round trips

| change | what it took off the path |
| --- | --- |
| The first look reads nothing of the ledger. The close is a compare-and-swap, and the floors are read beside it | One read, which also waited for the ledger's election. The close was decided 80 to 130 ms after the verdict, and then after 25 to 70. Its write now waits for the election instead |
| The same for the release of a dead keeper's mirror | One read |
| The tail is relayed beside the decision | Two calls, for a source that lags |
| A new mirror's keeper is told beside the decision, and its question waits at the operator for the record | Its read was 39 ms of a carry's 65 at the median, and is now none of 39. It asks one operator, and not all |
| A read or write waits only for the revision that it shows | It had waited for every write applied meanwhile, so a read in a storm took three or four rounds |
| The next batch is committed while the last goes to the holders | The first four swaps each held a writer for a whole round |
| No look asks an operator that fell with the zone, and no request pauses after an election | 100 ms in a race, and 10 ms |

A standby keeper, named and dialled beforehand, lost. It would hold a connection for every member at rest, and what is left of the dial is about 10 ms. So did returning tails with the seal, which changes
two replies and gains nothing over relaying beside the decision. Skipping the keeper's read for a mirror's first link looks safe, but changes rule 12.

## The operators' CPU

The profile is flat: no part is over a seventh. Each share here is of the storm's CPU in a model of 4,000 clusters.

| part | share | change |
| --- | --- | --- |
| Garbage collection | 15% | The heap may grow to four times what is live while recoveries hurry |
| The planner | 9% | Three passes, and not seven: none before a majority has testified, and none for a report during a write |
| Weighing the ledger's holders | 6 to 11% | Only what is not known yet, and not for a reply that nobody waits for |
| Surveys | 6% | One for each event, and on all cores when the whole fleet is woken |
| Reads of the ledger | 3% | Callers share one. Leases and reviews wait for company, so there are ten a second at rest |
| JSON, system calls | 10%, 9% | Not changed |

An operator has at most 320 recoveries under way. In an overloaded run of 312 with no bound, 294 needed a second look, since each step outlasted the time after which it is sent again.

## Wrong guesses

- **The disk is the limit.** With all data in memory the storm's stages were only a quarter shorter.
- **The ledger is slow.** Alone it makes three writes for each of 60 clusters in 23 ms. In the storm each takes 40 to 80 ms, because it passes through a dozen goroutines and six processes that each wait for a core.
- **The model had verdicts.** Its sockets ignored deadlines, so no link could be opened. It had never had an echo or a beat, and the operators dialled its machines again and again.
- **Only the recoveries matter to `tenfold`.** Reports are under a sixth of the CPU in a storm, so sharing the machines among the operators was not built. That profile had no beats.

## Result

Every target is missed. These ran on a 32-core host that ran nothing else, one run for each figure. The drills had their fault at 10 s and were ended 13 s later, before full size, so they give the slowest cluster and not the drill's own number.
All recoveries were hot, and no acknowledged write was lost.

| scenario | commit | slowest that lost quorum | p99 of those that kept it | target |
| --- | --- | --- | --- | --- |
| `storm` | f0c155db | 0.79 s | 0.48 s | 0.3 s |
| | 394a71bc, on a busier host | 0.93 s | 0.33 s | |
| `storm-zonal` | f0c155db | 0.52 s | 0.33 s | 0.3 s |
| `two-zones` | 394a71bc | 0.81 s | 0.43 s | 0.3 s |
| 600 of 4,000, modelled, p99 | 394a71bc | 0.92 and 0.90 s | | 0.6 s |
| `tenfold` | f0c155db | no figure | | 3 s |

The last gate opened 0.36 to 0.50 s after the verdict, against 0.55 s before. The three writes of the ledger are about half of that. The slowest clusters have five members, probably because clients of the second survivor wait until it has rejoined.

In `tenfold` an operator saw all 40,000 clusters healthy, but only two operators were at work after 110 s, so the fault was never injected. The likely cause is that their 8 cores are full at rest. With beats and echoes an operator of
4,000 clusters uses 0.82 cores, where it used 0.43 without, and `tenfold` has 41,000 beats a second for each operator. Fewer beats in a large fleet come first. After that the limit is a recovery's CPU, which is
still about 8 ms with the verdict's own calls, against an aim of 3.
