# Shortening a member's boot and join

**Problem.** Once volumes are attached, the wait for the first write is etcd's boot and one learner's join.

## Boot

`BenchmarkBoot`: 2 GB in 1.5 million values of 1 KB, with keys in random order, from the start of the
process to the first write. Medians of three on a busy 32-core host.

| version | warm cache, s | cold cache, s | heap, MB |
| --- | --- | --- | --- |
| Stock etcd | 9.6 | 12.5 | 560 |
| 1 processor | 12.1 | | 710 |
| 4 processors, `GOGC=400` | 9.9 | | 970 |
| The same, heap on huge pages | 7.9 | 8.2 | 1,100 |
| The same, with read-ahead | | 7.2 | 1,090 |
| 4 processors, huge pages, collector off | 9.0 | | 2,530 |
| **4 processors, huge pages, `GOGC=100`** (read-ahead is kept too) | 8.0 | | 590 |

That cold beats warm in one row shows the noise: about a second.

We expected the collector to matter. It was 7% of the profile. One goroutine that looks each key up in
etcd's B-tree was 54%, nearly all of it waiting for memory, and only a fork could split it. Huge pages are
the one thing that helped. Go has no setting for them, so the member allocates a block, advises the
kernel and frees it untouched; the allocator then uses those addresses. Opening bbolt, freelist included,
was at most 2% of a warm boot, and etcd offers no way to store the freelist.

The first runs took 13 to 22 s and up to 2.8 GB. The data had been loaded in large transactions, and a
boot reads every entry since etcd's last snapshot mark, which comes every 10,000 entries of any size.
The member now asks for a mark every 32 MB too.

### Page faults

A second profile, of bbolt's opening and the index alone, on 1.95 million keys in order (2.7 GB), had 17% in the kernel
clearing new pages, all of it in the two threads that build the index. That explains why a lazier collector never helped: it saves
marking, and pays more in faults. Seconds, medians of three to five on a busy host; compare only within a row.

| variant | before | with it |
| --- | --- | --- |
| `GOGC=400`; collector off; 8 processors; 2 | 4.5 | 5.5; 8.0; 4.7; 6.2 |
| Two other threads touch 675 MB of heap while bbolt opens | 4.8 | 4.6 |
| That, and no collection below 675 MB | 4.8 | 4.0 |
| That, and a ballast of 100 MB in place of the limit | 4.8 | 4.0 |
| **The same as it is written**, on a quieter host | 3.5 (5.9 of CPU) | 3.2 (4.8) |

A memory limit would thrash on a database of small keys, and a ballast can't. The heap peaks at 780 MB, not 560. A database of large
values has its 675 MB touched for nothing, and gave them back after about two minutes.

The member also read ahead what its agent had just read, at as much CPU as bbolt's scan. Now only the agent does.

With keys in random order (`BenchmarkBoot`, old and new at the same time) all this saved 7% of the CPU and **no time**: 8.3 and 8.2 s warm, 9.7 s
cold. That boot is one thread waiting for memory in etcd's B-tree. Storing bbolt's freelist would save 0.5 s, but takes the same scan
after the seal, and the scan is also a check of the file. We did not measure 8 GB.

## Join

A sole voter is told to campaign as soon as it has applied its log. An almost empty source leads 40 to
55 ms after its process starts.

The member builds etcd's server and listeners itself. `embed` opens no client port until etcd has
published itself through Raft, which takes 7 s after a snapshot and for ever without a quorum.

A membership change goes to Raft with the leader's term on it. etcd's own calls would forward it to a new
leader, whose membership nobody has checked.

| wait | way round |
| --- | --- |
| Raft probes a new learner before the transport knows it, then waits for a heartbeat's reply | The leader gives Raft that reply itself. A learner's reply counts toward no quorum |
| A joiner turns away the streams of a leader that it doesn't know yet, which tries again in 100 ms | It holds the request until it knows the leader |

The second was found by accident, as a write that timed out in a benchmark. Without streams, messages
take a path with room for 64, and a burst through the new voter lost proposals in 4 of 4 runs of
`BenchmarkJoin`. With them it lost none in 32 joins. Adding, catching up, promoting and answering 200
writes took a mean of 44 and 128 ms in two runs for a warm learner, and 53 and 82 ms for an empty one.

**A wrong guess.** etcd's source answers a message for another member with 403, and a sender that gets
403 stops as if removed. A reused address could then stop a healthy leader, so we wrote a guard. Its test
passed without it: 3.7.4 in fact answers 500. The guard is gone, and the test stays.
