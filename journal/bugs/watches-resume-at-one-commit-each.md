# Watches resume at one commit each

**Found by** a model tester of the clients.

**How it showed.** After a planned restart, one Go client's 3,000 watches took 15.5 s to resume, on four busy cores. Stock etcd, without TLS, took 1.2 s. With 6,000 watches and `compaction: 10s`,
2,449 were overtaken by a compaction and ended with its error. No event was wrong.

**Cause.** etcd's Go client waits for each watch's `created` before it asks for the next. Each request needs a round that began after it arrived, which was a synced commit of 4.5 to 7 ms. Only requests that wait together share one.

**Tried, and taken back.** A watch that names its revision gets the same events whenever it begins. So in d081cf0, with auth off, it shared its stream's earlier rounds, and 300 such watches took a few commits instead of 300.
But its first reply is an answer too, and has a revision. A member that had been replaced while it was cut off from its disk woke up, and created a watch on an old stream
(`faults/disks` `TestAMajorityCutOffFromItsDisksWakesAndRefusesEverything`). The client waits for that reply before it asks again, so no reply can both be proved and share a round.

**Done.** Each now takes [a poll](../decisions/polls.md), and [the tenants' guide](../../docs/reference/etcd.md#when-watches-resume) states the cost that is left, and how to avoid it.
