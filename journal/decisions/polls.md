# Reads with no commit

**Problem.** Since [no clock decides a read](no-clock-decides-a-read.md), each waited for a commit. With 1.35 ms between zones and syncs of 1.65 ms, a lone get cost
1.3 to 1.9 times what it does on stock etcd, a grant 2.1 to 2.4 times, a renewal about 4 and a new watch 13.

**The limit.** Call a round trip R and a sync S. At a follower a commit takes 2R+S, and stock's read 2R. Nothing without a clock takes less than R.

## What no design can have

The plan was to ask every voter from memory, on every platform, and to add two rules to the operator. A recovery would first silence one old voter's process, or a
*witness* that every poll asks too. And a volume that moved would first be announced to one of those.

A read can be right only if it touches something that each recovery has touched. Otherwise the run with that recovery and the run without it look the same to the reader.
Where volumes can be detached, a recovery touches no old machine at all: it takes a majority of the volumes. In less than R+S a member can reach only the memory of some machines, and its own volume.
So there, any read that is quicker than R+S forbids some recovery that works today.

| option | a read takes | its price | verdict |
| --- | --- | --- | --- |
| Every voter and a witness, from memory | R | A cluster is blocked if those four machines are silent, with every volume sound and in reach | No |
| Every voter from memory, while the asker syncs its own volume | The longer of R and S | Blocked if the three machines are silent and one volume can't be detached | No |
| Every operator as a witness | R | Each read in the fleet goes to each operator, and all turn into commits when one dies, in the storm | No |
| Each voter reads its volume with `O_DIRECT` | R and a read | A host's cache can answer after a detach. The scheduler promises only to cut writes | No |
| A recovery waits out a short lease instead | R | A clock decides a read again | No |
| Every voter from memory, on platforms whose scheduler never detaches a volume | R | Stale reads if something else moves a disk | Built, and taken out |
| **A majority of unmirrored voters syncs a byte** | R+S | A slow disk still slows reads | Chosen |

The last changes nothing in the operator, so it can't block or slow a recovery, and an operator of an earlier release is as safe with it.
The two rules became one check in the member, and a silent minority holds nothing up.

Polls from memory ran on plain hosts and Kubernetes, and bda9db0 has them. But a hypervisor that restarts a VM elsewhere, or a cloud's forced detach, asks no scheduler of ours.
One such disk and one mirror are a majority. If the old voters were paused together, they then woke and answered every kind of read. Release 9e8158b survives that, so the gain had to go.

| ratio to stock, three zones | by commit | by poll | by poll from memory |
| --- | --- | --- | --- |
| A lone get | 1.87 | 1.12 | 0.55 |
| Its CPU | 1.51 | 0.54 | 0.31 |
| A lone renewal | 4.53 | 2.06 | 1.01 |
| New watches | 17.6 | 17.0 | 8.2 |
| Geometric mean of [21 workloads](../../docs/reference/performance.md#against-stock-etcd) | 2.05 | 1.36 | 1.03 |

The last two columns differ in nothing else. The first also lacks the gateway's choice of the leader, and the savings in a member's CPU. At the leader a commit takes R+S too, so there a poll saves work and not time.

## Other calls

| call | before | now |
| --- | --- | --- |
| A renewal | A round, and then an HTTP call to the leader | The poll names the leases, and the leader's answer says which it renewed. That stands if the term, the lease and the permission are the same after the round |
| A grant, and with auth off a revocation, a lock or a campaign | A round, so that the caller was judged by current users, and then the commit | The leader judges the caller at the entry's place in the log, as it already did for tokens |
| A stream with a token | A round for the token, and another for the first request | One |
| A new watch | A commit | A poll. [Sharing the stream's round](../bugs/watches-resume-at-one-commit-each.md) lets a fenced member confirm a watch, so it stays out |

With only the grant's round gone, a lone grant fell from 2.44 to 1.25, which was what a put cost. Asking Raft for its term before each reply and event was about 8% of a member's
profile under reads and watches, so it is now asked only once a later leader has been heard.

`BenchmarkTenant` found no gap that was peculiar to JSON, five members or a database of 200 MB, on a busy host. With auth on, a renewal by JSON cost 1.5 to 2.1, which the first and third rows address.
Bursts from 32 clients cost up to 3.2 with equal CPU, while a member doubled its cores twice a second, so it now takes as many as its load calls for. Neither gain was timed alone.
`TimeToLive` still took a round and then a call to the leader, and cost up to 1.7. [Later work](calls-that-waited-for-nothing.md) overlapped those, and the polls themselves.

## Wrong guesses

- **Asking everyone is what makes a poll safe.** It is the hold on the log. Three old processes that can all hear each other agree as readily as two.
- **The seeds covered polls from memory.** They ended a process before its local disk moved, which assumed the very thing in question.
- **A poll could be given twice as long as the last one took.** A voter that it needed, 60 ms away, would then have made every read take 60 ms, where a commit takes 4.
  The wait now follows the time that a majority took in the same poll, which is what a commit depends on.
- **A read's commit did nothing else.** It also showed up a voter that the leader could not hear, and with few writes the healing seeds then missed their limits.
  A member now proposes an entry a second after a poll, unless one has come by itself.
- **A deposed leader would be easy to catch.** The weakened rule that ignores a voter's term passed 1,500 seeds. The leader's own heartbeat always brought it the new term before a poll could end.
  It took a blow that loses the answers to those heartbeats.
