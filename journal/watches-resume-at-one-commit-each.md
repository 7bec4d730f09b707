# Watches resume at one commit each

**Found by** a model tester of the clients. It is a cost of the gate, and stays.

**How it showed.** After a planned restart, one Go client's 3,000 watches took 15.5 s to resume, on four busy cores. Stock etcd, without TLS, took 1.2 s. With 6,000 watches and `compaction: 10s`,
2,449 were overtaken by a compaction and ended with its error. No event was wrong.

**Cause.** etcd's Go client waits for each watch's `created` before it asks for the next. Each request needs a round that began after it arrived, which was a synced commit of 4.5 to 7 ms. Only requests that wait together share one.

**Not tried.** A watch with a start revision could share its stream's last round, as events do. That changes what the gate proves, of permissions too, and only for speed.

**Done.** [The tenants' guide](../docs/tenants.md#when-watches-resume) states the cost, and how to avoid it. No test times it.
