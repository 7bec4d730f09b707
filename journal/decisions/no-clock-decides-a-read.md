# No clock decides a read

**Problem.** A read rested on an entry proposed in the last 400 ms, and any reply on one of the last 4 s ([why](quorum-proof.md)). Both
trusted `CLOCK_BOOTTIME` to run through a pause. A paused VM's clock stands still. With such a clock injected, 18 of 20 old leaders gave a stale
linearizable read after an automatic recovery. No guest clock can fix that.

| option | verdict |
| --- | --- |
| Keep the window, and require a platform that vouches for its clocks | The default would be wrong on most clouds |
| ReadIndex alone | Heartbeats go on after a volume is taken away, so it shows nothing about seals |
| ReadIndex, with each voter then syncing a write | The same syncs as a commit, and a second mechanism |
| **A commit proposed after the call arrived** | Chosen. It is the barrier that the window had replaced |

Rounds are numbered and not timed: a call takes the number of the next one, and any that succeeds from there on answers it. One barrier is in flight for
those that wait, and a client's write is a round too. The gate became a pure struct of five numbers, so the seeded simulation runs it, and its nine
weakened rules now edit the product's code. With them went the 400 ms at each start, an override's 4.4 s, and the hand-over's step-down.

**The price, by commit and by ReadIndex.** Where no volume can leave a live machine, the only seal that a running voter doesn't know of is its mirror's. A
ReadIndex then does, if each voter that is counted asks its mirrors. That hook is in the transport: a heartbeat with a context, or its answer, waits for an empty save. A lone
voter sends neither, so it commits. So does any retry. It is `--fixed-volumes`, off by default because it is wrong anywhere else.

`BenchmarkGate`, gets of 1 KB from three members, medians of three runs of 2 s at e5d6eb2, on a quiet 32-core EPYC VM. Stock etcd has gRPC on a port of its own.

| clients | stock: calls/s, p99 | by commit | by ReadIndex |
| --- | --- | --- | --- |
| 1 | 912, 1.8 ms | 672, 2.5 ms | 952, 1.8 ms |
| 64 | 24,070, 6.0 ms | 14,332, 8.4 ms | 21,808, 6.3 ms |

By ReadIndex is 9% below stock at 64 clients (9 to 11% run by run). By commit is 40% below, on a disk that syncs in well under a millisecond; a slower one widens that.
The seeded simulation runs only the commit. ReadIndex has a test on real processes, and the argument above.

**Lease renewals.** etcd takes those of one stream one at a time, so a round for each allows about 50 a second with followers that answer every 20 ms. The
stream now reads 1 MiB ahead and notes when each request arrived. That gave 3,515 a second.

## Wrong guesses

- **Raft's own transfer would do as it is.** A leader with syncs of 0.7 s kept its place in 2 of 600 seeds. Raft gave the transfer up after an election
  time-out and took proposals again, while its `MsgTimeoutNow` was still queued behind a sync. The heir then campaigned without the newest entries. The member now holds
  proposals for the whole hand-over, which also keeps them from being dropped.
- **An option could make the quicker round safe.** `--fixed-volumes` rested on a person's word about every disk in the fleet, and a false word gave stale reads. No real
  platform set it. It is gone with the ReadIndex round, and cae8043 is the last commit that has them. Those who set it lose the 31 points of reads between the two columns above.
- **One test could make every call at once.** The test of a detached majority passed with the ReadIndex round, since the first call that wrote anything ended the members before
  the others were answered. With a majority for each kind of call, 29 of 32 reads were answered under that round, and none is now.
