# Ten times the fleet

This is from before hot recovery. [One look for a whole recovery](no-look-between-steps.md) says which of these mechanisms are gone.

**Problem.** 40,000 modelled clusters on 10,032 machines should recover within 1.25 times the 19 s of 4,000, with the operators on 8 cores. They
did not even start. [These figures](before-hot-recovery.md#modelled-fleets) are where they got to.

**The model.** Its machines need 110,000 open files, and a process may have 20,000. Dividing the fleet among processes fails because a volume can
move to any machine. So one process keeps the state and does the TLS, and others hold the sockets and pass it their bytes.

| what stopped a run | what was done |
| --- | --- |
| Probes of late machines took every open file, and the ledger could not open its log | Connections and probes are bounded |
| Reports were over 2 s late, fell back on single calls, and stayed late | A lock for each machine; a late report costs less. Not tried apart |
| Listing 170,000 volumes outlasted the 30 s for which a listing is trusted, it seems, and operators gave up their shares | A listing under way counts |
| Shares went back and forth, and one cluster recovered in 50 s | A takeover waits as long as suspicion does |
| At 20,000, a cluster that went down while it waited for a routine look stayed in that line: p99 68 s | It leaves the line: 32 s |

At dca7572 they then recovered with a p99 of over 130, 105.8 and 119.6 s (seeds 1 to 3), and 20,000 clusters in 19.7 to 31.7 s.

## The collapse

The profile showed lease requests on top, and one trial with slower agents took 47 s, so we blamed a feedback through leases. Two forms
that a real agent could use took 98 and 91 s. Later runs recovered 214 of the 6,000 or fewer, and one forced 30 clusters that had a quorum.

The collapse always began 10 s after the fault, and **it was the model's.** Its agents all redialled the dead operator from one address, used up
that address's ports, and the kernel's search for a free one took 11 cores. We had profiled only the operators. With many addresses (b690180) the
operators' own faults showed: they did not all get to work in 150 s.

| change | why |
| --- | --- |
| An agent asks for a lease only when one can be granted, for the members that lack one, and backs off | Most machines had a member waiting to open, and each asked twice a second for all of theirs |
| Recoveries under way finish in order | Each takes about ten looks. Taking turns, all ended last, and with a new connection at each look |
| An operator that is behind starts no move and no worker that a down cluster doesn't need | 34,000 degraded clusters competed with the 6,000 |
| The dead are asked less often, and a handshake that times out counts as silence | [It had counted as life](suspect-early.md) |

Together they halved the calls for each recovery, from about 135 to 69.

## What was tried after that

All on 32-core VMs that other work shared. The second was faster or less contended: the same code took half as long there. Compare only within a table.

| first VM, seed 2 | p50, s | p99, s | kept |
| --- | --- | --- | --- |
| Finishing in order of arrival, with sparse reports | 46.5 | 56.5 | no |
| In order of need, with sparse reports (917fc3a), three runs | 30.2 to 34.6 | 47.2 to 53.6 | the order |
| The same with `GOGC=200` | | 52.9 | no |
| Reports twice a second (1dc1f2d) | 40.6 | 67.1 | **yes** |

Sparse reports, once a second above 4,096 machines, were faster. They also widened rule 7's window by up to 0.75 s, and a benchmark is no reason
for that. On 20,000 clusters there, the lease change alone gained nothing (32.2 s against 28.5), all four gave 23.6 s, and neither huge pages nor `GOGC=400` added to it.

| second VM, from 6498361 | p99, s, by seed | kept |
| --- | --- | --- |
| As it was | 1: 29.9, 28.5. 2: 26.2, 24.8. 3: 29.1, 27.7 | |
| Built with its own profile (PGO) | 1: 25.9. 3: 27.7 | No: within the spread, for a binary file to keep fresh |
| `GOGC=300` throughout | 1: 25.2. 3: 24.9 | No: 0.8 GB more at rest |
| **That only while behind** (ad776db) | 1: 26.4. 2: 25.8, 23.2. 3: 24.7 | Yes, under the cgroup's limit. Collection fell from 19 to 8 core-seconds |
| And no operator starts repairs while another is behind (0e049a2) | 1: 26.3. 2: 28.1. 3: 26.6 | No |
| As it was, on 14 cores, leaving the model 10 | 2: 23.0 | |

One of the two operators ends about 4 s after the other, and stalled as the first began its repairs. That was the reason for the last change, and a
wrong guess: it was still 3 to 5 s late. We did not find why it is slower; it may be the ledger's leader.

Ninety minutes later, with nothing else running on the second VM, the same binary as in the fourth row took 49.6 s. An operator at rest needed
2.1 cores for the work that had taken 1.5, and the host took 73 s of CPU during the run. So an idle VM is not a quiet one, and the rows above were lucky.

## The limit is CPU

The scheduler's calls keep to their schedule: the last detach ends at about 15 s and the last attach at 18 s, as its rates dictate. What is late is
the work after that, while the operators use 7 of their 8 cores. The profile is flat, and mostly cache misses. Of 151 core-seconds in the first 22 s at 6498361:

| | core-seconds |
| --- | --- |
| Receiving 27,000 reports a second, with their HTTP/2 | about 28 |
| Collecting garbage | 19 |
| The workers, of which planning is 6 | 17 |
| Writing requests | 13 |
| Handshakes and dials | 12 |
| Decoding JSON | 8 |

A transport of our own could perhaps save a third of it. That is a second protocol to get right, for a fleet ten times the customer's, so it was not built.
