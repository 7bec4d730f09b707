# Why the members are real etcd

**Problem.** The operator needs things that etcd does not offer: a fence, a gate, a durable floor, and a
forced recovery that keeps the log's tail.

| option | for | against |
| --- | --- | --- |
| A store of our own on `go.etcd.io/raft` | Generations in the protocol; a boot that doesn't rebuild a key index | No tenant's client, `etcdctl` or `kube-apiserver` could use it |
| A fork of etcd | The same, with the clients kept | Every etcd fix would have to be merged, and nobody could check our directories with stock tools |
| Stock etcd as a child process, behind a proxy | No etcd in our address space | A proxy can't see whether a reply rests on a commit, costs a hop, and leaves etcd's own ports open behind it |
| **etcd, unpatched, as a library, with the gate in the same process** | Stock files, stock protocol, and direct access to the server | We depend on exported internals and one private field, and inherit etcd's boot time |

None but the last was built. Its costs are known and bounded: a member's boot reads the whole database,
and each etcd upgrade must pass the tests that pin what we assume of it.

Two things in 3.7 made it easier than expected. It rebuilds Raft's configuration from the database at
boot (`buildConfStateFromV3store` in `etcdserver/bootstrap.go`), so a rewrite has to replace only the
log. And the server can be built without `embed`'s listeners, which let the member open its ports before
there is a quorum.

**Where "stock" stops being true.** The member and the ledger call `etcdserver.NewServer` and not
`embed.StartEtcd`, so they must follow what `embed` does in each release. And we expected to need only
exported names, which was wrong. A paused leader that wakes revokes every tenant lease that ran out
meanwhile, before any goroutine of ours can act. So `member/tenantleases.go` replaces the server's private
`lessor` field by reflection, with a wrapper that holds expiries back. The alternative was a fork for one
hook. One test pins the field, and three pin the behaviour. [Assumptions](assumptions.md) has the rest.
