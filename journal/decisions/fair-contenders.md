# Giving the contenders their best case

## The problem

A recovery time means little without the alternatives beside it, and an alternative that we script ourselves is easy to make slow by
accident. So each choice below went the contender's way.

| question | options | chosen |
| --- | --- | --- |
| How a moved member is found at its new address | `MemberUpdate` once there is a quorum; a name that each member resolves; a forwarder | A forwarder for each member, repointed when the volume is placed. The first fails when no member survives, and the second leaves connections hanging on the dead machine |
| When a new member may be added | After etcd's 5 s health check; at once | At once |
| When a learner is promoted | When etcd allows it; when its client port opens; when it has applied the leader's index | The last, asked on a side port. The first stalls writes while a snapshot is applied, and the second can wait 7 s for a retry |
| How old the backup is | Drawn from 0 to 5 minutes; taken as the traffic begins | As the traffic begins. The drill has no older writes to lose, so its count is a lower bound |
| How it learns which volumes are lost | From the scheduler; by being told | Told. We tried the scheduler first: its reads are a second old, so `reattach` moved a lost volume and gave up |

## What we measured

On a shared 32-core host, in the reference world, with the same seed for each. These runs are small, and only check the scripts.

| p99 time to writable | Requorum | `reattach` | `force` (two voters) | `restore` (writes lost) |
| --- | --- | --- | --- | --- |
| 10 clusters, 6 without quorum, 0.6 calls/s | 18.8 s | 18.7 s | 3.2 s (16.1 s) | 2.7 s (337) |
| One cluster of 250 MB, one volume lost | 8.7 s | 10.7 s | 4.0 s (10.9 s) | 7.2 s (948) |
| One cluster of 1 MB, three seeds | 7.7, 8.1, 6.5 s | 7.9, 8.4, 7.6 s | | |

We expected `reattach` to be the floor. It is not quite: stock etcd waits out an election time-out after the moved member boots, and Requorum's source
leads at once. With little data `force` and `restore` are writable far sooner, because they wait for no volume. They serve from one copy, and
`restore` loses every write since its backup. `force` lost none in these runs, since the cluster's survivor happened to have committed all that was acknowledged.
