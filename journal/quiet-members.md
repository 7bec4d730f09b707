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

## Floors without a sync

The first version read the log's file twice a second and synced it. etcd writes a commit index only
along with a later entry, so an idle leader also had to add one. That was two more syncs a second on
every member, and an extra entry for each lone write.

Raft already knows the answer. It calls an entry applied when etcd's loop asks for the next batch, which
is after the sync. That entry is committed and in the synced log, which is all that a floor claims, even
if the commit index on disk is lower. It covers the last write of an idle cluster, and costs no I/O. It
is ignored until the process's first sync, since a killed process may have left an unsynced tail.
`TestAFloorIsNeverAboveTheLog` checks it against the files under load; no test has cut the power.
