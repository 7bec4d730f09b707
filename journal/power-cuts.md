# Cutting the power

**Problem.** SIGKILL keeps the page cache, so no test that uses it says whether a seal, a rewrite or a
floor rests on a sync. Floors are the sharpest case. They are taken from Raft's state after etcd's own
sync, and one that ran ahead of the disk would make an honest volume look rolled back.

| option | result |
| --- | --- |
| A dozen separate machines | The plan. None could be had |
| Torn sectors written by a test | Already in `etcddir`'s tests. They check the reader, and not the order of anyone's syncs |
| Copying a loop device's image while its users are stopped | Not atomic against write-back, so it could show states that no power cut leaves. Not tried |
| **A file system for each host, shut down with no flush** | Chosen: `scripts/power-and-partitions`. Each host is also a network namespace, which gives real partitions |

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
