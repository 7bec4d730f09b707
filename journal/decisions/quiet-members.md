# The cost of a quiet member

**Problem.** With 510 members on one 32-core host, members used 19 cores, and about 900 processes were
waiting for the disk. A member's own work was a small part of that. The profile was the Go runtime going
to sleep and waking up.

`BenchmarkQuietCluster`, in millicores a member. The variants in each table ran at the same time on a
busy host, so compare only within a table.

| change | idle | 7.5 writes/s |
| --- | --- | --- |
| 2 Go processors | 18.5 | 41.3 |
| 1 processor | 15.1 | 35.3 |
| 1 processor, database commit every 1 s in place of 100 ms | 14.6 | 30.0 |
| The same, `GOGC=400` (not kept) | 15.4 | 29.7 |

Go's monitor thread was then 29% of the profile: after each event it sleeps in steps of 20 µs. No setting
changes that, but the kernel's timer slack does. Without privilege it can be set for that thread only by
the parent, so the agent sets it.

| timer slack | idle | 7.5 writes/s |
| --- | --- | --- |
| 50 µs, the default | 16.2 | 33.0 |
| 300 µs | 12.6 | 27.5 |
| **1 ms** | 11.5 | 25.3 |
| 4 ms | 10.1 | 22.2 |

4 ms was not kept: the same thread hands the only processor on while etcd waits for a sync.

In the end a member took 8.3 and 16.1 millicores, beside 11.0 and 26.5 for stock etcd. In a 50-member
drill it took 25, where the 510 had taken 38. What remains is mostly etcd's transport and the runtime.

One processor is too few under load, so a member doubles its processors when they are 20% busy. At 50%,
64 writers got 6,103 puts a second beside stock etcd's 6,859; at 20% they got 6,975.

## A handshake with each peer, every 4 s

The figures above are for three members. With five, at 2 writes/s, TLS handshakes were 14% of the profile of a
cluster in which nothing connects. etcd probes each peer twice every 4 s, for a metric, and one of the two
probers keeps no connection. Idle streams also carry a sign of life every 1.7 s, which no reader waits for.

| option | verdict |
| --- | --- |
| Replace the probers by reflection | No: three more private fields |
| A cheaper key exchange on the peer port | Not tried: the packets would stay, and so would the certificates' checks |
| **Hold each probe for 2 minutes**, and withdraw the metric | It needs only the protocol. With signs of life every 10 s: |

| five members, at the same time | millicores | packets/s | own MB |
| --- | --- | --- | --- |
| 2 writes/s, before and after | 14.9, 11.4 | 92, 67 | 14.5, 12.2 |
| 7.5 writes/s | 20.4, 17.8 | 151, 126 | 16.3, 13.0 |
| A drill of 52 members, 5 writes/s a cluster, one probe a second | 15.1, 12.1 | 191, 167 (the whole drill's) | |

The rarer signs of life looked as if they might lengthen an outage. They [don't](after-a-partition.md).

## What we left

A third of what remains is the runtime going to sleep and waking: each timer and each packet also wakes Go's
monitor thread twice. More timer slack is the only handle on that:

| slack | 1 ms | 4 ms | 10 ms | 25 ms | 100 ms |
| --- | --- | --- | --- | --- | --- |
| Five members at 2 writes/s, millicores | 11.4 | 9.8 | 9.4 | 8.6 | 6.9 |
| The drill | 12.1 | 11.2 | 10.5 | | |

It stays at 1 ms. Slack also delays Raft's ticks, and lets a slow sync hold the member's only processor for twice as long
as the slack. It can't be kept to the monitor alone, because that thread starts others, which inherit it.

Half of the packets between members are bare acknowledgements, since each of etcd's streams goes one way. Those
sockets belong to etcd's dialler. We expected the gate's barriers to multiply a quiet cluster's entries once probes came only
once a second. They added 17%.

## The agent

With 17 members, it woke for each one's state, twice a second. Members now take their beat from the machine's clock,
so the states arrive together. Variants in one row ran at the same time.

| change | before | after |
| --- | --- | --- |
| One beat for a machine's members | 3.1% of a core | 2.55% |
| Then 1 ms of timer slack (not kept: the agent would have to start itself again) | 2.55% | 2.25% |
| `GOGC` of 20 at rest and 100 at work, in place of 50 | 50.9 MB, 2.3% | 48.5 MB, 2.4% |

Before those, 53 MB had become 51: one regular expression with Unicode classes and a counted repeat allocated 1.9 MB in every
process, members too, for a command that a person runs once. We had suspected the S3 client. Its initialisers allocate 0.4 MB, and its
code is needed for backups. The 32 MB of binary is the same pages that the members use, so dropping them from the agent's
mapping would lower the figure and free nothing.

## Floors without a sync

The first version read the log's file twice a second and synced it. etcd writes a commit index only
along with a later entry, so an idle leader also had to add one. That was two more syncs a second on
every member, and an extra entry for each lone write.

Raft already knows the answer. It calls an entry applied when etcd's loop asks for the next batch, which
is after the sync. That entry is committed and in the synced log, which is all that a floor claims, even
if the commit index on disk is lower. It covers the last write of an idle cluster, and costs no I/O. It
is ignored until the process's first sync, since a killed process may have left an unsynced tail.
`TestAFloorIsNeverAboveTheLog` checks it against the files under load; no test has cut the power.
