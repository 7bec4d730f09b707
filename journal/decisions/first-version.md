# The first version, and the syncs that choked it

The tag `first-version` is commit 867abec. It already had warm rejoin, hedges and admission, since the
planner was simpler with them than with stand-ins. So later versions are measured against something
that was near the scheduler's limit from the start, and the gains are small on the headline and large
elsewhere. The tests with stock `etcdctl` and against `--force-new-cluster` came a few commits later.

`requorum drill scenarios/storm.yaml --seed N`, alternating on an otherwise idle 32-core AMD EPYC VM:

| commit | seed | p99 to writable | full size | write p99 of the clusters that kept quorum, during the repair | CPU for the run |
| --- | --- | --- | --- | --- | --- |
| 867abec | 1 | none: too little traffic got through | 144 s | 2,330 ms | 7,687 s |
| 867abec | 2 | 21.1 s | 98 s | 989 ms | 3,830 s |
| 867abec | 3 | 21.3 s | 86 s | 1,290 ms | 3,505 s |
| 18b48f0 | 1 | 20.3 s | 54 s | 19 ms | 1,991 s |
| 18b48f0 | 2 | 18.6 s | 56 s | 19 ms | 2,060 s |
| 18b48f0 | 3 | 19.1 s | 76 s | 18 ms | 2,506 s |

In the failed run the VM also waited 1,130 s for its host's CPUs, against under 10 s in the others.

**Problem.** The very first `storm`, on a busy host, gave 27.6 s and took 214 s to reach full size, where
the scheduler's rate allows about 50. Clusters that had recovered kept dropping out again.

**How we knew.** `vmstat` showed 600 to 900 processes blocked on the disk and 800,000 context switches a
second. The operator's log showed no step waiting long in its own queues, and scheduler calls that should
take 1 to 4 s taking up to 60.

**Causes, and what was done.** They changed together, so the table doesn't separate them.

1. etcd commits its database every 100 ms, with two syncs. At a few writes a second that is a commit for
   nearly every write, on top of the log's sync. The log already makes a write durable, so members now
   commit every 3 s. A restart replays up to 3 s more. The contenders get the same setting.
2. Each floor cost a sync of its own ([floors](floors.md)).
3. The simulated scheduler saved its state with bbolt's `Batch`, which groups only the calls that arrive
   within its delay. With slow syncs the commits queued one behind another. That was the simulation's
   fault, and slowed the product unfairly ([its overhead](simulation-overhead.md)).

**Wrong guess.** We expected the operator's looks, or the boots, to be what a storm overloads. The
operator used a third of a core. It was the steady traffic of 510 members on one disk.
