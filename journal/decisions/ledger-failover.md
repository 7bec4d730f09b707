# The ledger's election is on the way to every recovery

One time in three the ledger's leader dies with the zone. No cluster can be closed, and no lease
granted, until there is another.

`BenchmarkFailover` stops the leader's messages and times a write sent to a follower just after.
Three replicas in one process, on a shared 32-core VM at a load average of about 50:

| Heartbeat / election | A call in flight | Median | Worst | Runs |
| --- | --- | --- | --- | --- |
| 50 ms / 400 ms | waits for etcd's own time-out | 5,814 ms | 5,815 ms | 4 |
| 100 ms / 1 s | is sent again when a leader is elected | 1,401 ms | 2,802 ms | 12 |
| 50 ms / 400 ms | is sent again when a leader is elected | 500 ms | 754 ms | 30 |

The timers matter less than the call. A follower forwards a proposal to the dead leader and then waits
five seconds plus two election time-outs, although a new leader came after half a second.

Sending a write again means that both copies may commit. Every write is a compare-and-swap, so the
second then fails, and the caller would be told that it lost a race which it won. Each value
therefore carries a random token, and after a failed second attempt the store looks for its own in
the key's history.

Shorter timers were not tried. The operator takes 1.2 s to call a machine silent, so the election is
already hidden behind that.

## Floors

Floors are one key for each cluster, swapped in nested transactions of 128, so a lost race repeats
only that cluster. Raising every floor takes 0.13 s for 4,000 clusters and 0.94 s for 40,000. Buckets
of many clusters would mean fewer keys, but every operator would write every bucket and race for it;
they were not built.

The first rule for dropping floors kept the newest three generations. Three abandoned generations in
a row would then have dropped the floors of the one that last opened, which the next verdict needs.
That one is always kept.
