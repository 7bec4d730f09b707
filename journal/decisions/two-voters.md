# Time on two voters

This is from before mirrors. A recovered cluster now [opens on one voter and its mirror](mirror-design.md).

## The problem

A cluster of three reopens on two voters, and one more lost volume would block it. Rule 6 says to keep that short. We had never measured
it. In `storm` the median was 12 s, since no third volume can move until every cluster that is down has had its first move.

## Options

We tried them in a Monte Carlo model of the scheduler's queues alone: 60 clusters, of which about 23 have three members, over 1,000 seeds.
Each figure is a mean over the seeds.

| order | p99 to writable, s | on two voters: p50, s | p90, s |
| --- | --- | --- | --- |
| First moves, hedges, then third voters | 19.4 | 11.6 | 15.5 |
| Third voters before hedges | 20.2 | 8.3 | 12.1 |
| **Clusters of three last among the first moves** | 19.4 | 5.3 | 13.0 |
| Both | 19.9 | 5.4 | 10.4 |

We expected to need the second, and to pay for it. But some cluster must go last, and which one makes no difference to the p99. Hedges go
to the last clusters first, and the hedge of a cluster of three is its third voter. A cluster of five opens on three, so it loses nothing by
going early. The price is that tenants with three members wait longest in a fault that hits both kinds.

There is also a new class, `fragile`, between hedges and `no-spare`. A cluster with two of three voters running can still lose a volume, if
the third is only offline. One with two voters, or with one of three volumes gone, can't.

## Measured

`requorum drill scenarios/storm.yaml --seed 12`, once each, on a busy 32-core AMD EPYC VM. The times on two voters are from the operators' logs.

| | p99 to writable, s | on two voters: median, s | longest, s | all 23 together, s |
| --- | --- | --- | --- | --- |
| 370854b | 19.2 | 11.9 | 17.9 | 242 |
| With the change in 2c55b2a | 17.9 | 6.0 | 15.7 | 179 |

The difference in the p99 is within what one seed does when the order changes. The drill now prints these times.

## What is left

The longest hardly moved. The scheduler's burst goes to whoever asks first, before there is a queue to order, and the clusters of three among those
wait for everyone else's first move. Holding the first calls for 50 ms would let us order them, and would add that to every recovery. We did not build it.
A fleet with only clusters of three gains only the new class.
