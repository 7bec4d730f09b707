# A rescue left a compaction to stock etcd

**Found by** a model tester of suspected losses, from what [an earlier fix](a-compaction-dropped-a-current-value.md) had left open.

**How it showed.** One transaction deleted every key and put one. A compaction at its revision was only in the leader's log when all members died. `rescue` said that it was safe. Stock etcd on the result crashed at the first read, and came back without the key.

**Cause.** Stock etcd's sweep drops such a put. The rescue left it the entry to apply, or a sweep to resume. Where the rescue applied the log itself, it used the stock sweep too.

**Fix.** A rescue applies the log itself if that has a compaction, or one is unfinished. It sweeps as members do, and marks the last sweep as ended, so that stock etcd resumes none. A member's database has that mark at all times, so an exported snapshot needed no change.

**Cost.** Such a rescue indexes the keys once. Rows that it has not swept stay until the next compaction.

**What remains.** Stock etcd still drops the key if it is later told to compact at exactly that revision.

**Test.** `etcddir` `TestARescueKeepsAKeyThatOneTransactionDeletedAndPut`.
