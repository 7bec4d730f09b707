# The figures before hot recovery

A recovery then moved a volume and booted on it. These runs were in [an easier world](a-truer-world.md), with no limit on a volume's reads.
Unless one says otherwise, it had a 32-core VM to itself. [Performance](../../docs/reference/performance.md) has today's figures.

## Targets

| scenario | target | |
| --- | --- | --- |
| [`storm`](#the-storm) | p99 at most 30 s, aiming for 25, and at most 1.25 times `reattach`. All at full size in 2 minutes | met |
| [Its variants](#other-storms) | Every recoverable cluster recovers, and none that kept quorum is forced | met |
| [`heavy`](#real-sizes) | Writable within 1.15 times `reattach`. Twice as soon as `restore`, and as `force` has two voters (1.5 times at 2 GB). Full size three times as soon as `force` (twice at 2 GB), with under 1% copied | met, except in [two runs that shared their VM](real-sizes.md#sharing-the-vm) |
| [`harborline`](#the-full-fleet) | p99 at most 30 s, maximum 60 s, full size in 5 minutes. A cluster that kept quorum is out for at most 5 s, and its write p99 at most doubles | met |
| All of those | No acknowledged write lost, nothing read from the backup store, and under 1% of scheduler calls refused | met |
| [`tenfold`](#modelled-fleets) | p99 within 1.25 times that at normal size | missed |
| [4,000 clusters at rest](#the-full-fleet) | An operator's view at most 2 s old, on 1 core and 1 GB. [`status` and `explain`](../../docs/reference/commands.md) in under a second | met. In an earlier run one operator of three used 1.13 cores under traffic |
| [An agent](earlier-runs.md#the-agent) | At most 3% of a core and 50 MB | met |
| [The gate](gate-tail.md) | Write throughput and p99 within 10% of stock etcd with TLS, and linearizable reads within 25% | met for writes. Reads are 26 to 40% slower, and within about 10% with `--fixed-volumes` |

## The storm

A zone and its operator die under 900 writes/s. Of 120 clusters with 510 members, 60 lose quorum.

```sh
requorum drill scenarios/storm.yaml --seed 1 --json requorum.json
requorum drill scenarios/storm.yaml --seed 1 --json reattach.json --contender reattach   # or force, restore
requorum drill plot requorum.json reattach.json > storm.svg
```

![Clusters writable over time, for Requorum and three contenders](storm.svg)

The plot is of seed 1, drawn from each cluster's time to writable rounded to 0.1 s. The line for `first-version` is its [earlier run](earlier-runs.md#the-storm), which passed.

| | commit | seed | p50, s | **p99, s** | two voters, s | all at full size, s | writes lost |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Requorum | f025ede | 1 | 12.6 | **20.0** | 20.0 | 54.9 | 0 |
| | | 2 | 11.7 | **18.9** | 18.9 | 53.5 | 0 |
| | | 3 | 12.6 | **20.0** | 20.0 | 70.3 | 0 |
| tag `first-version` | 867abec | 1 | | failed | | 109.7 | 0 |
| | | 2 | 12.7 | 19.5 | 19.5 | 81.1 | 0 |
| | | 3 | 12.9 | 20.0 | 20.0 | 87.2 | 0 |
| `reattach` | a45e7c7 | 1 | 13.3 | 19.2 | 19.2 | 55.0 | 0 |
| | | 2 | 12.8 | 20.5 | 20.5 | 76.2 | 0 |
| | | 3 | 12.9 | 22.0 | 22.0 | 54.3 | 0 |
| `force` | 17d7577 | 1 | 3.0 | 3.8 | 9.9 | 53.3 | **20** |
| | | 2 | 3.1 | 3.6 | 12.0 | 54.8 | **16** |
| | | 3 | 2.9 | 3.6 | 9.9 | 53.5 | **25** |
| `restore` | 17d7577 | 1 | 2.8 | 4.5 | 9.9 | 53.4 | **8,596** |
| | | 2 | 2.8 | 4.0 | 11.8 | 54.8 | **7,522** |
| | | 3 | 2.8 | 4.2 | 9.9 | 53.7 | **8,786** |

Seed for seed, Requorum's p99 is 0.91 to 1.04 times that of `reattach`. Both made 699 scheduler calls, and none was refused. Requorum copied no snapshot, where
`force` copied 1.5 GB and `restore` 1.4 GB. Clusters that kept quorum were out for at most 2.5 s. A cluster of three was open on two voters for at most 18.5 s.

Requorum and `first-version` took turns on one VM, and their p99s are level. Requorum is at full size sooner, on under half the CPU, and the clusters that kept
quorum have a write p99 of 11 to 12 ms during the repair, against 989 to 1,409 ms. `first-version` had 878 to 1,683 ms before the fault too. With seed 1 its
history checker timed out, and with seed 3 only 59 of its clusters lost quorum.

After later fixes, at be8ddbf, the same three seeds passed with p99s of 20.6, 19.4 and 19.3 s, and were at full size after 54.6, 59.9 and 65.5 s.

**The limit is the scheduler.** Each of the 60 clusters needs one volume moved, at 5 calls/s with a burst of 10, so the last move can't
begin for 10 s. Suspicion takes 1.2 s before that, and the detach, attach and start about 7 s after it.

Read the [contenders](../../docs/reference/scenarios.md#the-contenders) with these in mind:

- `force` and `restore` are five times sooner here, because they wait for no volume and the data is small. They open on one copy and
  lose acknowledged writes.
- The backup for `restore` is taken as the traffic starts, 20 s before the fault. Its losses are a lower bound.
- `reattach` has no evidence and no fence. It is not a strict floor, since stock etcd waits out an election after the moved member boots.
- The contenders share Requorum's database commit interval, but not its boot tuning.

## Other storms

`requorum drill scenarios/storm-NAME.yaml --seed N`, once each. All passed every check: no write lost, and no new generation for a cluster that kept quorum.

| NAME | commit | seed | **p99, s** | all at full size, s | |
| --- | --- | --- | --- | --- | --- |
| `rack` | d7812dc | 41 | **17.5** | 62.7 | 53 clusters lose quorum |
| `flapping-rack` | 664f02d | 41 | **22.2** | 78.0 | The rack dies five times in 52 s |
| `paused-zone` | d7812dc | 41 | **18.2** | 52.5 | The other clusters' write p99 rose from 13 to 254 ms during the repair |
| `late-reports` | 664f02d | 41 | **18.8** | 78.2 | |
| `half-room` | 57af68f | 1 | **20.1** | never | 116 places for the 233 members of z0. The VM was shared, at a load average of up to 78 |
| `zonal` | 664f02d | 41 | **82.9** | 83.0 | Blocked while the zone is away for 80 s, and writable within 2.9 s of its return |
| `mixed-sizes` | 231c570 | 1 | **21.2** | 54.1 | Two clusters hold 2 GB. The write p99 of those that kept quorum rose from 14 to 239 ms during the repair |
| `slow-scheduler` | 231c570 | 1 | **91.2** | 266.7 | The scheduler is five times slower |

In `storm-rebalanced` (371027d), the operator spreads all 120 clusters under load, in about a minute. When the zone then dies, none loses quorum. The
longest outage is 2.5 s, and all are at full size after 45.7 s.

## Trade-offs

`requorum drill scenarios/storm.yaml --seed 1`, once each. A flag goes in `--operator-flag=FLAG`; a choice with no flag has a commit of its own. No run that finished lost a write.

| change | commit | p50, s | **p99, s** | all at full size, s | |
| --- | --- | --- | --- | --- | --- |
| None | 867e8fd | 12.0 | **21.0** | 55.1 | |
| [`--shares=false`](shares.md) | 1b5c127 | 12.5 | **19.8** | 54.0 | One active operator is enough at this size |
| [`--warm=false`](warm-learners.md) | 1b5c127 | 12.2 | **24.2** | 81.7 | 1,141 scheduler calls, and 0.8 GB copied |
| [`--suspect-after=5s`](suspect-early.md) | 4b1614c | 16.2 | **24.9** | 58.4 | The setting itself adds 3.8 s |
| [`--admission=false`](admission.md) | 6e40efa | | **never** | | 16 of the 60 were back after 14 s, and no more when the drill was stopped, 200 s after it began |
| [Move every volume at once](fewest-moves.md) | 97c9324 | 21.5 | **37.8** | 54.3 | The last cluster waits behind moves that nobody needs yet |
| [Open on one copy](copies-to-open.md) | d734703 | 11.5 | **18.2** | 55.2 | Acknowledged writes are on one disk for a while |

## Real sizes

One cluster of three takes 200 writes/s, and two of its machines die. "2 GB" and "8 GB" count the values; the databases are 2.7 and 10.9 GB.
In these runs the log of the bulk load had been purged before the fault, which shortens every contender's boots. The scenarios do not wait for that.

```sh
requorum drill scenarios/heavy-8gb.yaml --seed 1                        # or heavy-2gb, heavy-2gb-lost, heavy-8gb-lost
requorum drill scenarios/heavy-8gb.yaml --seed 1 --contender reattach
TMPDIR=/dev/shm requorum drill scenarios/heavy-8gb.yaml --seed 1 --contender force   # or restore
```

A run needs about 10 GB of disk at 2 GB, and 40 GB at 8 GB, or 56 GB for `restore`. All simulated machines share one disk, which would slow the copies of
`force` and `restore`. So those two keep their volumes in memory, which favours them. Requorum and `reattach` read cold volumes from the disk. Requorum,
`first-version` and `reattach` had the VM to themselves, except where marked. `force` and `restore` shared it with one or two more runs. Times are seconds from the fault.

![When the 8 GB cluster is writable, for Requorum and three contenders, seed 3](heavy.svg)

| size | run | commit | seed | writable | two voters | full size | copied, GB | writes lost |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 GB | **Requorum** | f025ede | 1 | **53.1** | 53.1 | **66.1** | 0 | 0 |
| | | | 2 | **31.2** | 31.2 | **33.3** | 0 | 0 |
| | | | 3 | **31.1** | 31.1 | **34.3** | 0 | 0 |
| | `reattach` | 231c570 | 1 | 49.2 | 49.2 | 55.2 | 0 | 0 |
| | | | 2 | 36.9 | 36.9 | 38.6 | 0 | 0 |
| | | | 3 | 33.5 | 33.5 | 33.6 | 0 | 0 |
| | `force` | 370854b | 1† | 43.1 | 168.3 | 297.1 | 21.7 | 0 |
| | | 02596b4 | 2 | 24.8 | 132.9 | 243.7 | 21.7 | **1** |
| | | 2202bb7 | 3 | 24.4 | 137.0 | 249.7 | 21.7 | 0 |
| | `restore` | 17d7577 | 1 | 169.9 | 279.3 | 387.9 | 21.6 | **7,870** |
| | | 2202bb7 | 2 | 168.0 | 280.0 | 388.4 | 21.6 | **7,823** |
| | | 4b1614c | 3 | 174.6 | 286.4 | 399.4 | 21.6 | **7,890** |
| 8 GB, one volume lost | **Requorum** | f025ede | 1 | **29.4** | 29.4 | **140.8** | 10.8 | 0 |
| | `reattach` | f025ede | 1 | 32.1 | 32.1 | 144.1 | 10.8 | 0 |
| 2 GB | **Requorum** | f025ede | 1 | **13.3** | 13.3 | **15.6** | 0 | 0 |
| | | | 2 | **14.5** | 14.5 | **15.9** | 0 | 0 |
| | | | 3 | **12.4** | 12.4 | **13.4** | 0 | 0 |
| | `first-version` | 867abec | 1 | 13.9 | 13.9 | 15.7 | | 0 |
| | | | 2 | 14.3 | 14.3 | 16.7 | | 0 |
| | | | 3 | 14.4 | 14.4 | 16.4 | | 0 |
| | `reattach` | a45e7c7 | 1 | 15.0 | 15.0 | 15.1 | 0 | 0 |
| | | | 2 | 14.1 | 14.1 | 17.3 | 0 | 0 |
| | | 2202bb7 | 3‡ | 15.4 | 15.4 | 15.7 | 0 | 0 |
| | `force` | 370854b | 1† | 11.6 | 44.9 | 77.8 | 5.5 | **4** |
| | | | 2† | 8.8 | 36.9 | 65.2 | 5.5 | 0 |
| | | 02596b4 | 3 | 7.6 | 34.8 | 62.2 | 5.5 | **1** |
| | `restore` | 370854b | 1† | 46.1 | 76.2 | 104.8 | 5.4 | **7,849** |
| | | 02596b4 | 2 | 43.1 | 70.0 | 96.6 | 5.4 | **7,742** |
| | | | 3 | 43.1 | 69.6 | 96.3 | 5.4 | **7,856** |
| 2 GB, one volume lost | **Requorum** | 4b1614c | 1‡ | **13.8** | 13.8 | **42.4** | 2.7 | 0 |
| | | | 2‡ | **20.4** | 20.4 | **48.5** | 2.7 | 0 |
| | | | 3‡ | **12.9** | 12.9 | **41.9** | 2.7 | 0 |
| | | 231c570 | 2 | **16.4** | 16.4 | **45.4** | 2.7 | 0 |
| | `reattach` | 1b5c127 | 1‡ | 14.3 | 14.3 | 42.4 | 2.7 | 0 |
| | | 2202bb7 | 2‡ | 17.6 | 17.6 | 45.9 | 2.7 | 0 |
| | | | 3‡ | 15.1 | 15.1 | 43.4 | 2.7 | 0 |
| | | 231c570 | 2 | 18.3 | 18.3 | 47.2 | 2.7 | 0 |

† The VM's host was contended, which slows a boot. ‡ It shared the VM with another run.

`restore` also reads the whole database from the backup store. `first-version` alternated with Requorum. Only its drill was changed, with
`git checkout f025ede -- scenarios/heavy-2gb.yaml internal/lab/drill/traffic/preload.go internal/lab/drill/history/linear.go`, since its own history checker times out. It has not run at 8 GB.

| ratio, seed for seed | 2 GB | 8 GB |
| --- | --- | --- |
| Writable, over `reattach` | 0.89, 1.03, 0.80‡ | 1.08, 0.85, 0.93 |
| The same with one volume lost | 0.97‡, **1.16**‡, 0.86‡; seed 2 alone, 0.90 | 0.92 |
| `restore` writable, over Requorum | 3.5†, 3.0, 3.5 | 3.2, 5.4, 5.6 |
| `force` on two voters, over Requorum | 3.4†, 2.5†, 2.8 | 3.2†, 4.3, 4.4 |
| `force` at full size, over Requorum | 5.0†, 4.1†, 4.6 | 4.5†, 7.3, 7.3 |

In seed 1 at 8 GB, the two moved members took 42 and 53 s to boot, against 19 to 22 s in the other runs. [The cause is not proven](real-sizes.md#a-slow-boot-at-8-gb).

`force` takes its first write sooner than Requorum, on one copy. Requorum's wait is the scheduler's detach, attach and start, and then one boot of
etcd. A lost volume's replacement is copied at the world's 125 MB/s, after the cluster opens. [The journal](real-sizes.md) has the steps.

### An override at 2 GB

In `heavy-2gb-override` both volumes are lost, and a person overrides with `--confirm-stopped` 1.8 s after the fault. At 231c570, with seed 1, it was writable
after **46.5 s**, and at full size after 74.4 s. Copying the database and moving its revision took 7.9 s, its boot 4.3 s, and sending it to a second member,
which the gates wait for, 27.5 s.

## The full fleet

`scenarios/harborline.yaml`, [on many hosts](../../docs/internals/many-hosts.md): 4,000 clusters with 17,000 real members on 1,008 machines take
30,000 writes/s. A zone and its operator die. 600 clusters lose quorum, and the other 3,400 a member or two.

**Hardware:** 221 VMs about 2 ms apart, with 4 GiB a core. 189 of 7 cores hold five or six machines each; 3 of 8 cores the operators; 14 of 6 cores
the gateways and 14 the drill's shards; one of 4 the scheduler and backup store. Their traffic passes through tunnels that use their own cores, and
their processors differ in speed by up to twice. The zone's death is the simulation's, so its disk hosts stay up to hand the volumes over.

![Clusters writable over time in the full fleet, seed 303](harborline.svg)

| | f025ede, seed 303 | d7812dc, seed 302 | 306f0b9, seed 301 |
| --- | --- | --- | --- |
| **Time to writable: p50, p99, maximum** | 12.4, **19.3**, 21.6 s | 12.6, **18.9**, 21.3 s | 12.3, **19.2**, 20.6 s |
| All 4,000 at full size | 138 s | 135 s | 135 s |
| Acknowledged writes, and those lost | 4,839,130, 0 | 4,722,762, 0 | 4,745,344, 0 |
| Writes that failed or timed out | 190,193 | 186,113 | 200,795 |
| Longest outage of a cluster that kept quorum | 3.0 s | 3.0 s | 3.0 s |
| Their write p99 before, during and after the repair | 31, 46, 47 ms | 178, 96, 85 ms | 35, 44, 47 ms |
| Clusters of three on two voters: p50, maximum | 7.4, 42.2 s | 10.2, 42.4 s | 8.8, 36.6 s |
| Scheduler calls, and those refused | 16,125, 0 | 16,125, 0 | 16,125, 0 |
| Copied between members; read from the backup store | 3.4 GB; 0 | 3.8 GB; 0 | 3.8 GB; 0 |
| Carried between hosts, which real volumes don't need | 43 GB | 43 GB | 44 GB |
| By how much that outlasted the attaches, summed over all of them | 14 s | 34 s | 13 s |

These are all the runs there have been. The worst 10 s write p99 of the clusters that kept quorum is the 2 s time-out, while they elect new leaders.
We did not trace the 178 ms before the fault in seed 302.

Each real operator at f025ede, read from `/proc` every second. Cores are means over 10 s, and memory is the most in each 10 s:

| the fleet | cores | resident, MB |
| --- | --- | --- |
| At rest with no clients, once its first comparisons are done | 0.51 to 0.73 | 610 to 700 |
| At rest under full traffic | 0.61 to 0.84 | 590 to 710 |
| During the repair, with two operators left | 1.1 to 2.8 | 790 to 1,280 |

Under traffic, the drill's shards also list the whole fleet 10 times a second. Nine calls of `status` and 18 of `explain`, before and during the
incident, took 0.06 to 0.15 s each. The oldest observation in each `status` was 0.5 s old.

## Modelled fleets

`requorum sim model` runs three real operators, with their ledger, on modelled agents and members that
speak the real calls over TLS. The scheduler has the reference world's queues and delays, at rates that
grow with the fleet. A zone and its operator die, and 15% of the clusters lose quorum. A modelled
member holds no data and boots in 0.2 s. Members share one listener on each machine, which spares the
operators a TLS handshake for each. Time to writable ends when a cluster has a leader and a lease, with
no client or gateway.

```sh
taskset -c 0-23 requorum sim model --clusters 40000 --operator-cpus 24-31 --steady 10s --patience 190s --seed 1
```

All figures are modelled, with seeds 1, 2 and 3. The operators shared 8 cores of the VM. The model does no comparisons or backups at rest.

| clusters | commit | p50, s | **p99, s** | an operator at rest: cores | MB | view age p99, s | slowest `status`, `explain`, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4,000 | 1c7586e | 12.0, 11.9, 12.1 | **18.9, 19.2, 18.5** | 0.53 to 0.69 | 246 to 252 | 0.50 | 0.08, 0.02 |
| 40,000 | 1c7586e | 41.3, 36.3, 31.2 | **57.3, 51.3, 53.5** | 2.18 to 2.58 | 2,092 to 2,667 | 0.51 to 1.56 | 4.25, 2.25 |
| 40,000, while the host was faster | ad776db | 18.5, 18.0, 17.2 | **26.4, 25.8, 24.7** | 1.45 to 1.60 | 1,851 to 1,946 | 0.50 | 0.84, 0.81 |

Every cluster recovered, none that kept quorum was forced, and no scheduler call was refused. In the last row the model had cores 8 to 23. The difference between
the last two is the host's, not the code's: run one after the other in the slow spell, with seed 2, ad776db took 49.6 s and 1c7586e 40.3 s.

**`tenfold` is missed**, at 1.3 to 3.0 times the p99 of 4,000 clusters. [The limit is the operators' CPU](tenfold.md), so the time follows the speed of those 8 cores.

## Time to heal

Real processes under load, with every history checked. Each range is three runs on one shared 32-core host, whose
load average was 90 to 190 from other work. The world is `instant` and the databases hold 4 MB at most, so these are
the times to notice and decide. A real scheduler and a full copy come on top.

    go test -v -tags external ./test/faults/healing | grep 'time to heal'    # commit 331d8e3; needs strace

| trouble | until | seconds |
| --- | --- | --- |
| The leader is stopped | another leads | 2.2 to 2.3 |
| | it has been restarted | 12.6 to 13.4 |
| The leader gets 100 ms of CPU in every 800 | another leads | 3.3 to 4.5 |
| The leader's syncs take 700 ms | another leads | 4.8 to 5.8 |
| All members are that short of CPU, or sync in 400 ms | | no hand-over in 12 s |
| A follower's database was altered | found; full size | 1.0 to 6.9; 4.1 to 9.9 |
| The leader's was | found; full size | 1.0 to 6.7; 4.1 to 9.7 |
| One copy against one | a person is asked | 6.1 to 7.3 |
| | full size, from their answer | 4.1 |
| A follower's log is lost | full size | 1.6 to 1.8 |
| And then the leader's, during the replacement (5 members) | full size | 3.4 to 4.0 |
| A member is killed at each start | full size | 3.7 to 4.3 |
| A joiner is stopped at each start | full size | 60.8 to 62.8 |
| A follower's disk hangs (commit 00a9884) | full size | 63.6 to 64.2 |
| A full copy is slowed to about 75 s | full size, with the first learner | 79.6 to 82.0 |
| 3 members to 5; and back | full size | 1.5 to 1.8; 1.2 to 1.5 |
| A new quota | all 3 restarted | 10.7 to 11.8 |
| A machine is drained | it has no volume | 9.9 to 10.0 |
| Dead machines return; a dead zone returns | no zone holds a majority, in 4 clusters | 16.1 to 21.7; 12.7 to 17.7 |
| An override from a backup that is the only copy; the freshest | a read is answered | 0.9 to 1.1; 1.0 to 1.2 |

An altered copy is timed from when the operator may look at its restarted member. One that goes wrong while it runs
is found within 6 hours. Moves begin 10 s after a machine returns.

A leader that is cut off one way from a follower, or that ignores a request to hand over, is tested only in the seeded
simulation. On each of 100 seeds the first is replaced, and the second restarted, within 10 s
(`go test ./internal/lab/seeded -run TestHealing`).

Sixty restores of 2 MB at once, in the `reference` world at 5 scheduler calls a second, where the scheduler and not the
store is the limit:

    requorum drill scenarios/heal-restores.yaml    # commit 00a9884

| clusters | writable after | median | last |
| --- | --- | --- | --- |
| 20 of priority 10, overridden just after the rest | the overrides | 13.1 to 13.4 s | 18.9 to 21.2 s |
| 40 of priority 0 | the overrides | 28.1 to 29.6 s | 41.0 to 42.1 s |
| 1 of priority -1, which loses two machines 5 s later and recovers without loss | its fault | | 8.2 to 8.3 s |

In `heal-restores-wiped` the sixty keep their machines and lose their files. Once, at 57af68f with seed 1 on a shared VM, the last of priority 10
was writable 26.4 s after the wipe and the last of priority 0 after 59.1 s; the overrides came at 4 s. The lossless recovery took 10.3 s.
