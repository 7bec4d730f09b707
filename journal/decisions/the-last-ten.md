# The last ten clusters of a storm

## Where the time goes

`requorum drill scenarios/storm.yaml --seed 12` at 370854b, in seconds from the fault. The first detach left at 1.18 s and the
sixtieth at 11.2 s, so no token was lost. No attach or start of a cluster that was down waited in an operator's queue.

| cluster | detach | attach | start | open | first write |
| --- | --- | --- | --- | --- | --- |
| lost5a-22 | 5.2 to 6.7 | to 10.0 | to 16.0 | 16.10 | 16.12 |
| lost5b-4 | 7.8 to 11.0 | to 14.3 | to 16.1 | 16.25 | 16.27 |
| lost3a-3 | 9.8 to 12.3 | to 14.7 | to 16.3 | 16.53 | 16.55 |
| lost5a-3 | 10.4 to 13.3 | to 15.5 | to 16.5 | 16.62 | 16.63 |
| lost3a-4 | 10.0 to 13.7 | to 15.3 | to 16.7 | 16.83 | 16.85 |
| lost3a-7 | 10.8 to 12.9 | to 14.5 | to 17.0 | 17.06 | 17.08 |
| lost3a-13 | 11.0 to 14.2 | to 16.5 | to 17.2 | 17.33 | 17.34 |
| lost3b-7 | 10.6 to 14.3 | to 16.7 | to 17.6 | 17.73 | 17.75 |
| lost5a-2 | 10.2 to 13.1 | to 16.8 | its hedge's, to 17.9 | 18.00 | 18.02 |
| lost5a-16 | 9.6 to 12.9 | to 16.5 | to 19.1 | 19.22 | 19.25 |

A detach's time begins when it joins the scheduler's queue. The seals, the verdict and the survivors' boots all fit inside the start. After
it, our own work takes 0.1 to 0.25 s. The rest is the scheduler's, so only a better order, or fewer calls on the path, could help.

## What we tried

A Monte Carlo model of the queues alone, with 0.15 s after the start. Each figure is the mean p99 in seconds, over 1,000 seeds at 60
clusters and 40 at 600. None of these was built, but the one in bold.

| | 60 clusters | 600 |
| --- | --- | --- |
| No hedges, except for a call that has taken 5 s | 20.3 | 20.0 |
| **Hedges, newest first** | 19.4 | 19.1 |
| Every cluster's first hedge before any second one | 19.4 | 19.1 |
| Hedges by expected finish | 19.3 | 19.1 |
| Hedges for a slow start too | 19.3 | 19.1 |
| A standby for the last twelfth of the queue | 19.1 | 18.8 |
| For the last sixth | 18.7 | 18.2 |
| For the last third | 19.1 | 18.8 |
| For all | 20.2 | 19.3 |

A standby is an empty volume that is created, attached and started while its cluster waits. The moved volume then only testifies, and its
start leaves the path. We had thought that it would use idle buckets. Only `create` is idle: `attach` follows `detach` at the same rate, and has just its
burst to spare. So the best case is 0.7 to 0.9 s, if the operator guesses that burst, and a wrong guess loses time. The standby also needs a
full copy, which the model gives it free. Above about 200 MB that takes longer than the start which it saves, and real clusters hold gigabytes.

A cluster of five could skip the start by opening on its two survivors. Rule 6 asks for three there, and we kept it.

With hedges, the slowest of 600 clusters took 20.7 s in the median seed and 27.7 s in the worst, 30 s calls included. A cluster with no second
volume to hedge with has to wait such a call out, which makes about 50 s.

## Long boots first

A 2 GB cluster needs about 17 s from its first call, so it takes 18 s if it goes first and 28 s if it goes last. The order was chance: at seed 1 of
`storm-mixed-sizes` the slower of the two took 27.5 s in one run, and 20.0 s in another, where both asked within 3 s. A cluster now gets a head start of 2.5 ms for
each MiB, about its boot. In two runs both went within 2 s, and the slower took 18.4 and 20.7 s. `reattach` orders its moves by size too. It also
used to hedge the oldest cluster first, which by [the earlier model](admission.md#hedges) cost it half a second; it now hedges as we do.

## Why full size is sometimes 75 to 81 s

A storm makes 462 detaches and attaches, and 0.2% take 30 s: about one in a run. On seed 12 two repairs' detaches did, and the last cluster was whole after 80 s.
A repair has no other volume to hedge with. Replacing a volume whose move is slow would, with a scheduler that is slow throughout, copy every database. We left it.
