# A partition that outlasts itself

**Problem.** We made etcd's idle streams quieter by raising `rafthttp.ConnReadTimeout` from 5 to 30 s. Its comments say that a reader
dials again after that much silence, so we feared a longer outage after a partition. Our partitions on real networks had
lasted only a few seconds.

`BenchmarkPartition` drops every packet between three members, and times how long after that ends each has taken a write.
Seconds, two runs each. The lengths are just past one of TCP's retransmissions, which is its worst case.

| cut for | 4 | 7 | 14 | 28 | 56 |
| --- | --- | --- | --- | --- | --- |
| Stock etcd 3.7.4 | 2.6, 3.8 | 6.1, 6.3 | 12.4, 12.4 | 25.4, 25.6 | 55.1, 55.3 |
| Our member, time-out 5 s | 2.6, 2.6 | 6.2, 6.4 | 12.6, 12.7 | 25.0, 25.1 | 54.7, 54.9 |
| Time-out 30 s | 2.6, 2.7 | 6.2, 6.3 | 12.5, 12.5 | 26.6, 26.8 | 50.2, 50.4 |
| **30 s, and `TCP_USER_TIMEOUT` of 5 s** | 2.2, 2.5 | 1.8, 2.1 | 0.5, 0.5 | 0.1, 0.2 | 0.0, 0.9 |

**The guess was wrong both ways.** The time-out changes nothing, because it was never in force: etcd puts it in `Transport.Dial`, and
`net/http` uses the `DialContext` that etcd also sets. So every stream waited for TCP's back-off, and an outage could last twice as
long as its cause.

The reading end is etcd's socket, but the writing end is accepted by our listener. With `TCP_USER_TIMEOUT` there, the writer gives up after 5 s,
and Raft falls back on etcd's pipeline, which dials afresh. The ledger's port uses the same listener; we measured only members.

**What that left.** The reader learned that its stream was dead only from its own keep-alive, after 30 s of silence. Until then the pipeline had room for 64
messages to a peer: just after a cut of 7 s, 21 of 3,000 writes timed out with 256 writers. Worse, the pipeline's requests have no time-out. A second cut in
those 30 s left its four senders waiting for TCP's back-off, and a member took its first write 11.5 s after a cut of 15 s.

## The dialling end

etcd makes its two round trippers inside `NewServer`, and its readers have dialled by the time that it returns. The first connections are the ones that last, so
changing the dialler for later ones does nothing. `etcdhooks.DialPeersWith` removes every peer, swaps the dialler and adds them again. The new one has the same
`TCP_USER_TIMEOUT`, and a keep-alive after 2 s, so a reader is back within a second of the link. Snapshots keep etcd's dialler: the time-out also ends a
connection whose receiver has not read for 5 s, and a slow disk does that.

| seconds to a write through every member, mean of two | cut for 4 | 7 | 14 | 28 | 10, back for 5, and 15 |
| --- | --- | --- | --- | --- | --- |
| Stock etcd 3.7.4 | 2.7 | 7.7 | 12.7 | 27.3 | |
| Only the listener's time-out | 2.4 | 2.0 | 0.5 | 0.2 | 11.5 |
| **Both ends** | 1.5 | 0.5 | 0.6 | 1.1 | 0.5 |

The last column is one run, through the member that was cut off. After a long cut the keep-alive gains nothing, and may cost the second that a dial waits.

## The flood

While Raft probes a follower, each answer to a heartbeat makes it send the backlog again, up to 1 MB. Up to 64 heartbeats wait in the pipeline during a cut, and are answered
together. A follower that had missed 2.1 MB was sent 65 to 69 MB, and by stock etcd 101.

| option | |
| --- | --- |
| Patch Raft to probe once in 100 ms | 2.9 MB, and a fork to keep |
| Drop heartbeats' answers that come in a burst | They also count toward the quorum, and toward reads |
| Smaller messages | etcd fixes the size, and catching up would take more round trips |
| **Drop a bulky append that repeats the last, on its way out** | Chosen: 2.4 MB, with the new dialler. To Raft it is a lost message |

The wait before a repeat doubles, so that a link which takes longer than a heartbeat over 1 MB is not flooded either. Appends under 16 KiB are never held: a new
learner's first probe is often lost, and a recovery would wait for the repeat.
