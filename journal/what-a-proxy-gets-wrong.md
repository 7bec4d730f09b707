# The docs offered `etcd grpc-proxy` without its faults

**Found by** a model tester of the clients.

**How it showed.** With auth on, no lease was renewed through the proxy, as with stock etcd 3.7.4. Its `serializable` reads were stale. On the rerun, such a read also gave a user with no role a key that root had read.

**Cause.** The proxy renews with a client of its own, which has no token (`grpcproxy/lease.go`). It answers `serializable` reads from a cache that knows no users (`grpcproxy/kv.go`).

**No fix is possible in a member.** A cached read never reaches one. A renewal that names no user could be taken only by letting anybody keep anybody's lock.
[The tenants' page](../docs/tenants.md#through-etcd-grpc-proxy) now says so. No test shows it, since it would test only etcd's code.
