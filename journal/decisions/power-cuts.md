# Cutting the power

**Problem.** SIGKILL keeps the page cache, so no test that uses it says whether a seal, a rewrite or a
floor rests on a sync. Floors are the sharpest case. They are taken from Raft's state after etcd's own
sync, and one that ran ahead of the disk would make an honest volume look rolled back.

| option | result |
| --- | --- |
| A dozen separate machines | None could be had at first. [Run later](#on-separate-machines) |
| Torn sectors written by a test | Already in `etcddir`'s tests. They check the reader, and not the order of anyone's syncs |
| Copying a loop device's image while its users are stopped | Not atomic against write-back, so it could show states that no power cut leaves. Not tried |
| **A file system for each host, shut down with no flush** | Chosen for everyday use: `scripts/power-and-partitions`. Each host is also a network namespace, which gives real partitions |

Each round kills a zone. While the volumes arrive it cuts the power of three surviving hosts, then
partitions a host one way or both, revives the zone and cuts an operator's power.

| seed | recoveries | power cuts | partitions | acknowledged writes | lost |
| --- | --- | --- | --- | --- | --- |
| 1 | 204 | 32 | 8 | 31,028 | 0 |
| 2 | 210 | 32 | 8 | 32,389 | 0 |
| 3 | 196 | 32 | 8 | 30,885 | 0 |

Every history check passed, and `audit` accepted every certificate. In seeds 2 and 3 no volume was called
damaged or rolled back. Seed 1's logs were on the disks, and went with the power.

It found no bug in the product. It did show a cost: a volume that misses a whole generation, or belongs to
one that was abandoned, often can't be shown to be in the source's history, and is replaced by a full copy.

**What failed.** With `ip netns exec`, each host's processes kept a private copy of every other host's
mount, so a file system that had been shut down came back still shut down. `nsenter --net` has no such copy.

**What it doesn't show.** The hosts share a kernel and a clock. Cuts land at random, so few fall inside a
given 10 ms seal. No host is destroyed.

## On separate machines

Thirteen VMs of 1 to 4 cores, 2 ms apart, ran one fleet of `scenarios/many-hosts-faults.yaml` through six drills at
370854b. In the first four a zone died every 12 to 20 s and came back. A power loss there drops what was not synced.

| seed | on top of the zones | recoveries | acknowledged writes | lost |
| --- | --- | --- | --- | --- |
| 101 | At random: 9 power losses, 13 partitions of one host, one way or both, and 4 pauses | 231 | 25,679 | 0 |
| 102 | All nine disk hosts lose power at once, seven times, and once the operators too. 27 cuts fell inside a rewrite | 273 | 26,815 | 0 |
| 103 | The same five times, with capped disks and 0.3% packet loss. 26 cuts fell inside a seal | 216 | 31,951 | 0 |
| 104 | 288 clock steps of 5 s to an hour, either way. A zone, the operators and all three zones cut off; a zone one way | 139 | 36,316 | 0 |
| 105 | A disk host destroyed as a zone dies. An operator's host destroyed, and replaced with an empty one | 0 | 48,826 | 0 |
| 106 | Two more disk hosts and an operator's destroyed, one of them as a rack dies | 50 | 46,957 | 0 |

A sixth host was destroyed, with a zone killed, between the last two drills, so some of those 50 had no traffic.
Every check passed, and `audit` accepted all 941 certificates. The fleet ended whole on five of its nine disk hosts.

**Aiming a cut.** A random cut almost never lands in a seal. A watcher on each host stops the agent when it sees
`member.staged` appear, or a higher `sealedThrough` in the spare manifest, and the power goes after that. Of the 26
seals, 18 were caught before the rename and 8 after it. The first watcher looked for `member.sealed`, which only
`rescue` makes, and caught none.

**Found.** Nothing in the product. The drill reported 18 EB copied: it summed the hosts' counters, which a power loss resets.

**A wrong guess.** Seed 105 was meant to take quorums, and took none. With rebalancing off, members drift to the zone
that died least recently, so a long-lived fleet no longer has the scenario's layout.

### Again, after the changes to leases

By 2202bb7 the way that agents ask for leases had changed, and so had hand-overs. So one fleet on 13 VMs of 1 to 4 cores
ran six more drills, three of them aimed at the path between agents and operators. Zones died in each, 2 to 10 times.

| seed | on top of the zones | recoveries | acknowledged writes | lost |
| --- | --- | --- | --- | --- |
| 401 | At random: 7 power losses, 11 partitions of one host, one way or both, and 8 pauses | 205 | 30,640 | 0 |
| 402 | All nine disk hosts lose power at once, six times, and all three operators three times, once together with them | 205 | 35,012 | 0 |
| 403 | The operators are cut off from everything for 85 s, and a machine dies meanwhile | 12 | 46,641 | 0 |
| 404 | The agents are cut off from two operators for 80 s; then the third's packets to them are lost for 55 s | 80 | 43,051 | 0 |
| 405 | 241 clock steps, to as much as an hour out either way. Zones cut off three times, once one way. The agents' packets to all operators are lost for 70 s, in mid-recovery | 113 | 21,153 | 0 |
| 406 | A disk host destroyed as a zone dies. An operator's host destroyed while another operator is dead, and replaced with an empty one | 62 | 41,361 | 0 |

Every check passed. `verify` passed for all 32 clusters, and `audit` accepted all 709 certificates. No log calls a volume
damaged or rolled back, or a cluster disputed. It found nothing in the product.

- **A lease is 60 s.** In seed 403 the 25 whole clusters served throughout the cut. The 7 with a member on the dead machine shut
  56 s into it, and took writes within 0.5 s of its end.
- **One reachable operator is enough.** In seed 404 zones died during both cuts, and no outage lasted 11 s.
- **With none, a recovery waits.** In seed 405, 31 clusters were writable within 6 s of the end of the 70 s. The last took 12 s, of which the scheduler
  spent 11 s on one start.
- 25 volumes could not be shown to be in their source's history, and were replaced by full copies.

These cuts were not aimed at seals or rewrites. The run took 10 core-hours.

### Once more, after the last fixes

Warm rejoins and disputes changed after that, so a new fleet on the same kind of VMs ran three of the drills again at 85e3300.

| seed | as in | recoveries | acknowledged writes | lost |
| --- | --- | --- | --- | --- |
| 411 | 401, with 7 power losses, 12 partitions and 7 pauses | 239 | 32,207 | 0 |
| 412 | 402 | 221 | 32,754 | 0 |
| 413 | 405, with 242 clock steps | 100 | 21,185 | 0 |

Every check passed, as did `verify`, and `audit` for all 592 certificates. Again no volume was called damaged or rolled back, and no cluster disputed.
24 volumes were replaced by full copies.

One cluster took no write for 44 s in seed 412, where the worst in seed 402 was 16 s. Its source's zone died before the new generation
opened, so that volume had committed entries of an abandoned generation and could not rejoin warm. A power loss and the next zone's death then held up its replacement
and the third volume.
