# A survivor that keeps running

**Problem.** A recovery rewrote the source and booted it, and a boot reads the whole database. The survivor has it all in memory already. It has to be sealed, topped up and
made the only voter in its own process, on etcd as it comes.

| way to make it the only voter | verdict |
| --- | --- |
| Call `ApplyConfChange` directly | The log would not say so, and a tail that adds a voter hangs |
| Build a second server on the same index | Breaks watches, leases and tokens, and still takes seconds at 2 GB |
| **Hand Raft messages as if from a leader of the new generation** | Chosen. It forges no vote, the log is an ordinary one, and each message names a term, so a later freeze shuts it out |

Three slots are wrapped: the log on disk (mirrors), the Raft node (what it hears and proposes) and the transport (what it sends).

**Writes that were in flight.** One that went to the dead leader would wait for its time-out, and its outcome would be unknown. After a carry the whole history is applied,
so a write whose proposer still waits was never in it, and is proposed again. The first version missed that a snapshot can hold a write without waking its proposer, which would have
applied it twice. Reading the code again found that, and no test did. An ordinary election allows no such resend: the old leader may still forward the first copy.

## Figures

On a quiet 32-core EPYC VM, with all members on one host. Medians of three runs.

| `BenchmarkCarry`: freeze to first write, under load, small database | p50 of 9 |
| --- | --- |
| 24a9a15 | 19.5 ms (18.8 to 21.0) |
| e5d6eb2: removals wait for the database's next commit, and the mark of opening is written in the background | 13.9 ms (13.4 to 14.7) |

The two changes were not measured apart. etcd commits its database for each removed member, which is two syncs. Eight serial syncs are left: two for each of the two manifests, and one each for
the freeze's term, the entries, the vote and the leader's first entry. On a disk that a storm keeps busy, those are what remains to cut.

| `BenchmarkElection`: a paused leader is replaced | p50 of 14 | worst of 42 |
| --- | --- | --- |
| Stock etcd | 1,181 ms | 1,675 ms |
| One candidate, agreed by pings | 948 ms | 1,047 ms |

Forcing the candidate with `MsgTimeoutNow` would save a round trip, but deposes a leader that others still hear. Each voter forgets its leader instead, and a pre-vote decides. A leader that
answers its pings is left to Raft, so that overload does not make leaders flap sooner than in stock etcd.

## The price of a mirror

`BenchmarkMirror` has the leader and a follower in one zone, and the third member and the keeper behind a relay that adds 1 ms, and with its timers nearer 2. Without a mirror no write leaves the
zone. The writers are spread over all three members, and each waits for its reply.

At first a mirror cost 20 to 27% at 512 writers. Part of that was probably the benchmark, whose keeper slept before each answer, and so was slow and not far. The rest was etcd's loop, which does nothing else while a
save waits. A mirrored follower's own clients could wait for the keeper three times: for the save in flight, for their own, and for the one that the commit index queued behind.

Only two things need the mirror: the acknowledgement and the floor. So a follower now runs up to 8 saves ahead, and those two wait. A save with a term, a vote, a snapshot or a change of membership
waits as before, and so does every save of a member that voted for itself, since a leader counts itself with no message that could be held. A freeze ends the wait for the mirror too, so a held
acknowledgement leaves only if its generation still stands, and a floor only if its term does. The seeded simulation still waits at each save, so this rests on tests of real processes.

Three runs each, in turn, on 16 cores of a 32-core EPYC VM. Drills ran on the other cores, one beside the old code and two beside the new, so each figure is against the unmirrored cluster of the same run.

| writers | a mirrored follower's throughput, waiting (ee5b8ee) | running ahead (1542413) | its p50 now | a mirrored leader now |
| --- | --- | --- | --- | --- |
| 1 | -38, -50, -48% | -11, -51, -51% | +0.9, +2.6, +2.5 ms | +4, -43, -47% |
| 64 | -31, -29, -30% | **-20, -15, -10%** | +2.1, +1.1, +0.8 ms | -36, -30, -27% |
| 512 | -14, -8, -11% | **-11, -5, +3%** | +2.6, +0.9, -0.3 ms | -19, -11, -4% |

The VM was short of CPU in the first of the new runs. **The target of 15% is met for a follower at 512 writers, and in two runs of three at 64.** A lone writer can't meet it: its write took 2.1 ms and now
has to leave the zone, which is the point of a mirror. A mirrored leader misses it at 64 writers. To run ahead it would have to hold its count of itself, which is inside Raft. The planner
mirrors a follower where it can, so that is the price for a lone voter and under `mirror: all`.
