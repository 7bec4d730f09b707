# Who gives way when a shared disk runs short

**Problem.** On three disks of 400 MB, one tenant wrote 300 MiB of its 16 GiB quota. Replication filled all three at once, and every cluster on them was blocked.
The chart allows 39 such quotas on 400 GiB. Whatever stops that must leave alone a laptop or a CI host whose disk something else has nearly filled.

| option | verdict |
| --- | --- |
| Reserve each quota at `apply` | 17,000 members would need 270 TiB for 85 TB of data, and the first example 48 GiB of a laptop |
| A file system quota for each volume | It needs privileges, and etcd dies of a failed write where it should refuse a put |
| Stop every cluster below a threshold | It is the same outage for the neighbours. One machine that a stray file fills would also stop 39 clusters that each have a majority elsewhere |
| Stop the largest | A quiet cluster of 8 GB is stopped for a runaway of 2 GB |
| The agent or an operator picks the fastest grower | Members outlive both, and a burst outruns a report |
| **Each member stops once the reserve is in use, and less is free than twice its own growth** | It needs no coordination, the fastest stops first, and one that does not grow never stops |

With N equal growers, 2/(N+2) of the reserve is left: 5% at 39. The same rule bounds copies, with a larger share for recoveries.

Growth is the bytes in use beyond the file's earlier size. Refilling pages that a compaction freed is therefore no growth, and a compaction ends the alarm with no defragmentation,
for which there may be no room. Growth is forgotten over a day, but not while the disk is short. A member that starts under the alarm counts its whole database, so nothing is stored.

etcd learns its size only at a commit, and commits were up to 3 s or 512 MiB apart. A member now commits and looks whenever it has logged a 32nd of what is free.

**Measured,** on plain hosts with a tmpfs for each machine, one run each:

| case | result |
| --- | --- |
| The case above | The tenant was stopped at 154 MiB, with 136 MB free. Both neighbours went on writing for the next minute |
| 600 MiB disks, 12 writers of 1 MiB values, and all operators and those machines' agents paused | Stopped after 5 s, with at least 189 MiB free of a reserve of 200. A neighbour had no failed write, and waited 0.3 s at most |
| The same, and the writers send 1.3 GB more, which is logged before it is refused | At least 167 MiB free, and no failed write |
| Larger machines are then offered | All three members moved, and puts went on after 20 s. No write was lost |

**Wrong guesses.** At first a machine counted as short below its reserve, and the alarm ended a quarter above it. A member's old log goes soon after it stops, which put two of three
disks between the two, and the cluster stayed full beside empty machines for the 200 s of the run. Both now use one threshold.
The move then took 65 s, since the leader left the alarm of a removed member for a minute, as it does one that a person raised.

**Cost.** One short disk stops the puts of a cluster that has grown, though its other members have room. A database that is stopped on a small disk can be too large to be backed up there.
