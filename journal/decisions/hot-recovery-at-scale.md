# Hot recovery on separate machines

**Problem.** A storm on one machine shares a clock, a disk and a loopback. Whether 1.5 s holds with real networks, with real sizes and with 4,000
clusters had only been modelled. All runs here were on VMs 2 to 3 ms apart, whose traffic goes through a tunnel on their own cores.

## What held

| run | p99 to writable | lost |
| --- | --- | --- |
| `storm-zonal` at c0eed85, 4 cores a rack | 1.9 s | 0 of 79,063 |
| A seventh of `harborline`, zonal, at 319278d | 2.0 s | 0 of 752,231 |
| `storm-zonal` and `storm-burnt` at a7c0155, 7 cores a rack, three seeds each | 1.4 to 1.5 s | 0 |

Between the first row and the last, the carry lost two database commits for each removed member and the lease lost a sync. The hosts grew too, so
those runs don't say what each change gained.

Two more runs cut zones off and cut hosts' power under an outside recorder, with 90 clusters in all three `mirror` settings on 17 VMs. The first, with regional volumes, gave only 368 recoveries:
after each cut the repair moved the majorities out of the zone that was to be cut next. With zonal volumes and cuts of 3 s at most they stay, and 25 cuts and 7 power losses gave 950, of which 919 were hot.
None of 296,301 and 270,822 acknowledged writes was lost. The longest outage was about 16 s in each; both runs also took the power from all 12 hosts at once.

## The full fleet: a miss, with no valid number

Two runs with zonal volumes on 221 VMs, at 9fbd491. All 600 clusters recovered hot in both, and neither lost a write.

| | defaults | with no log archive |
| --- | --- | --- |
| Why it has no number | One shard had 89% of its requests answered before the fault, and 90% are needed | 6 of 20 shards loaded their data too late, and sent nothing |
| First return to writable: p50, p99, maximum | 2.2, 3.2, 3.4 s | |
| The same with later outages | 2.2, 8.3, 34.6 s | 3.0, 4.2, 4.4 s, over 420 clusters |
| Write p99 before the fault, by shard | 0.3 to 2 s | 0.2 to 0.96 s |

| stage, median ms | one storm | the full fleet, first run |
| --- | --- | --- |
| Suspect | 1,060 | 1,110 to 1,270 |
| Close, decide and open: three ledger writes | 60 to 90 | 250 to 450 |
| Seal | 25 to 50 | 130 to 220 |
| Carry | 60 | 110, and 1,240 at worst |
| Lease | 30 | 60 |

The left column is from the `storm-real` attempt below, whose hosts were idle. No one stage is the limit: all are two to five times longer, as they would be on busy processors. Hosts had up to 52% of their time stolen, and each
gateway's tunnel was at 70 to 80% of the one core that it can use.

That does not excuse the write p99 before the fault, which was 35 ms on the same kind of VMs in the last release. The first guess was the log archive,
which sends 100 MB/s to one store and filled its disk. Without it the later outages went away, but the p99 stayed six times too high or more, at 70% of the traffic. The next suspect is rule 8,
which turns each round of reads into a commit. It turned out to cost a quarter, and [the voters' pings](cost-under-load.md) to cost far more on a starved host.

**Next:** the same run again, with a store on several hosts, and a start time that leaves the loading a minute more.

## Real sizes: also no number

`storm-real` was tried on 192 hosts of 2 cores and 8 GiB, with no 8 GB clusters. The sizing assumed 1 GB for a member. Members reached 3.8 GB while loading, where on an idle
machine they stay near 0.6 GB. The guess is a backlog of entries that a starved process had yet to apply, which nothing bounds. Hosts thrashed, so the 60 clusters held
1 to 2 GB, and repairs had moved 14 majorities out of z0 before the fault.

The other 46 recovered hot in 1.3 s at the median and 1.5 s at worst, so size does not matter to the recovery. It matters to the repair. With disks capped at 125 MB/s, boots and the
simulation's copies of moved volumes took each host's whole cap, and other members and keepers on that disk stalled for up to 2 s, again and again. The run was ended after 100 s.
The guess was that admission should count bytes. [The cause](pacing-repairs.md) was that each copy reached the disk all at once.

## A warm rejoin that was not

One 2 GB cluster was at full size after 135 s, against 43 s before hot recovery. The old design's source always booted, and so sized the entries that it keeps for its database. A carried
source had booted empty, and kept 10,000. It also takes writes while the others boot, which the old one did not: 300 entries a second for 35 s and more. The count now follows the database as it grows.

## Cost

The attempt at `storm-real` took 125 core-hours, and the two full runs about 530, of which 60 went on starting the VMs and 50 on a false start with the wrong binary.
