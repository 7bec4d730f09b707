# One user's new password silently stopped every watch through a proxy

**Found by** a model tester of the clients.

**How it showed.** Two users watched through `etcd grpc-proxy`. The first one's password was changed, or her role revoked. Neither got another event, or an error. With stock etcd both watches went on.

**Cause.** The proxy has one stream for all watches, under the first watcher's token. The member [ends it with that token or its rights](permissions-that-outlived-their-end.md).
The proxy resumes with the same token, each watch is refused, and the proxy drops every cancellation that names no compaction.

**Fix.** On a proxy's connection, a refused watch is created and then cancelled as compacted. Its client lists and watches again, and the proxy's next stream has a good token.
A proxy is known by its own watch of `__lostleader`, so other clients still get the true reason. With 100 and with 1,500 watchers who did so at once, all caught up after a new password,
a revoked role, and a new password with every member killed.

**Not chosen.** Letting a proxy's stream go on, as stock etcd does: any client could claim to be one, and keep reading after its rights have ended.

**Cost.** The error names a compaction that did not happen. In a connection's first 2 s, the refusal of a watch with `prev_kv` and `progress_notify` waits out that time, in case the proxy's own watch comes later.

**What remains is in the proxy,** by reading. It keeps an ended watch until all its clients have cancelled, and may attach a new watch of that range to it, as after a true compaction.
That did not show with 1,500 watchers of one key. A header with a revision far ahead would prevent it, but clients resume from that number.

**Tests.** `member` `TestNoWatchThroughAProxyEndsUnseen` and `TestAWatchLikeAProxysIsRefusedWithItsReason`.
