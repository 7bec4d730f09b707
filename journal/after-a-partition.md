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

**What it costs.** The reader learns that its stream is dead only from its own keep-alive, after 30 s of silence. Until then the pipeline has room for 64
messages to a peer. Just after a cut of 7 s, none of 3,000 writes failed with 16 or 64 writers, and 21 timed out with 256. Stock etcd lost none
once it was back.
