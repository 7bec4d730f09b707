# A booting member heard its peers before its hooks were set

**Found by** the race detector, in a member process that a test had started. `node.start` replaced etcd's Raft node with the port,
while a goroutine of etcd's transport had already called `Step` on the old one.

**Cause.** `etcdserver.NewServer` dials the peers, and Raft runs from then on. A member sets its hooks only after it has proved its
database and aligned its mirrors. Until then a peer's messages reached Raft without passing the port, which is where their generation is checked.
The ledger's replicas had the same window before their own hooks. No test showed a wrong answer from it.

| option | verdict |
| --- | --- |
| Remove the peers as soon as `NewServer` returns | The window shrinks to a TLS handshake, and a busy machine still opens it |
| Give `NewServer` a wrong server name | No message gets through, but each peer logs a failed handshake |
| Give it a source address that the machine lacks | Chosen. Each dial fails before it sends anything. The transport then makes its diallers again, and `etcdhooks.Start` adds the peers |

`TestNoPeerIsHeardBeforeStart` holds the behaviour.
