# The docs offered `etcd grpc-proxy` without its faults

**Found by** a model tester of the clients.

**How it showed.** With auth on, no lease was renewed through the proxy, as with stock etcd 3.7.4. Its `serializable` reads were stale. On the rerun, such a read also gave a user with no role a key that root had read.

**Cause.** The proxy renews with a client of its own, which has no token (`grpcproxy/lease.go`). It answers `serializable` reads from a cache that knows no users (`grpcproxy/kv.go`).

**No fix is possible in a member.** A cached read never reaches one. A renewal that names no user could be taken only by letting anybody keep anybody's lock.
The proxy sends every client's renewals on one stream of its own (`lps.lessor.KeepAlive`), so the holder's and those of a client that never logged in are the same bytes.
[The tenants' page](../../docs/reference/etcd.md#through-etcd-grpc-proxy) says so.

**Dropped.** To take such a renewal on the connection that granted the lease: all of a proxy's clients share that. And a certificate that names a user and has no common name, which the proxy would accept:
each of its clients with no token would be that user, which is why it refuses a common name.

**Tests.** Expected failures in `member`. `TestAProxyAnswersNoReadStaleOrToTheWrongUser` gets both wrong answers after the member has been killed. `TestAProxyRenewsALeaseWithAuthOn` shows that the same lease is renewed
for its holder directly, refused with no token, and never renewed through the proxy.
