# Splitting the large packages

**Problem.** `etcddir` had 5,700 lines in 54 files, and `member` 8,700 in 69. Any file could use any other's private names, and a design review found a quarter of `member`'s links pointing back up.

I drew the graph of which file uses which name, and cut only where every link went one way. A small program then moved the files, and exported exactly the names that crossed the cut, so the compiler checked the whole change.

| new package | from | its job |
| --- | --- | --- |
| `walfile` | `etcddir` | Reading a log, and where each file lies |
| `etcddb` | `etcddir` | Reading a database, and changing a copy outside any log |
| `livegate` | `member` | Holding calls and streams at the gate |
| `jsonapi` | `member` | JSON and WebSocket |
| `pace` | `member` | Waits, and the beat of periodic work |

**What it cost.** `walfile` exports 72 more names, many of them only because the log's writer and the tests stayed behind. The tests build their logs with a real etcd, through one harness, so they run from the package above.

**What was not split.** A member's logins, leases and locks are methods of its one struct, and call back into its peers and its Raft port. To move them needs an interface first. The same goes for `plan`, though its
failure detection, its loop and its sums of bytes are now in `detect`, `reconcile` and packages of their own.

**The four checksummed envelopes stay.** They look alike, but each is a released format whose sum covers other bytes. A volume moves between agents of two releases during an upgrade, so its manifest and its copy of the record must be written as they were.
One shared writer would have left all four readers, and added a fifth format. New files use `durable.Envelope`.

**No decision rests on a log message's words.** etcd tells of a key whose lease is missing only through its logger. To find those keys directly would read the database a second time at each boot. The listener now knows the report by the lessor's own error value, and its test runs a real store.
