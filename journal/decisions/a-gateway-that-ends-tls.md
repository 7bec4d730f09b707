# A gateway that ends TLS

**Problem.** A gateway that passes bytes can move a client only by cutting its connection. Every call on it fails, and each write's outcome is unknown.
`storm` failed 24 requests that way in one run. An earlier spike ended TLS and resent writes under tickets, and failed none of 12,400 requests where passing
bytes failed 231. But it held keys that spoke for every tenant, lost its tickets in a restart or a snapshot, and knew nothing of logins or locks.

`gateway: retry` is that design made safe. It is a choice for each cluster, and `pass` stays the default.

## Which is better for whom

Both ran through the same drills, with `--gateway`, seed 1, once each, on eight cores at a load average of 45 to 80. The leaders' processes were killed once.
Times on that host are noise, so only counts are given. Every history check passed in all four.

| | `pass` | `retry` |
| --- | --- | --- |
| Two clusters, 600 writes/s: failed at the gateway, of 18,383 | 30, of which 29 were cut | 2 |
| The gateway's CPU for each request | 57 µs | 212 µs |
| A crowd of 1,000: failed at the gateway, of 450; the crowd's writes that were tried again | 4; 1 | 0; 0 |
| The gateway's CPU, and its peak memory | 0.9 s, 95 MB | 4.2 s, 345 MB |

On 32 cores, one `storm` of 31335157 failed 29 requests at the gateway with `pass` and 3 with `retry`, so the aim of none was missed. Its p99 time to writable was 0.38 s and 0.46 s.
`storm-crowd` has no figure for either: its runs were ended after 170 s, and the one with `retry` had recovered a cluster needlessly. So nothing shows that `retry` suits thousands of clients.

- **`retry` is better** for an application that speaks gRPC and takes a failed write badly: a counter, a queue, a job that stops at its first error, or a client
  library that does not resume its watches. It needs gateways whose hosts are trusted with the data.
- **`pass` is better** for everybody else. Kubernetes already copes with a failed write. Patroni speaks JSON, and gains nothing.
  A crowd costs a gateway about six times the memory for each client. Neither gateway makes a cluster writable sooner, since both wait for the same verdict.

The spike's gateway used 2.3 times the CPU, and this one uses 3.7 times. It is built on `net/http` and not on gRPC's own transport (see below), which is the likely cause. That was not profiled.

## Where a repeat is caught

| option | why not, or why |
| --- | --- |
| Resend only writes that are known never to have left the gateway | Safe, and needs no ticket. But the calls that fail are those that were sent to a member between its death and the verdict, and nothing is known of those |
| The leader logs no ticket twice, from a table in memory (the spike) | Applying entries stays as it is. But a leader that has restarted or been sent a snapshot has no table, and that is just when copies arrive |
| **Every copy is logged, and the applier passes over all but the first, by rows in the database** | Chosen. Restarts, snapshots, joiners, backups and recoveries carry the rows with no code of their own. The price is that whatever replays a log must know the rule |

There are two appliers, the member's and the one that settles a database outside any member, and both go through one table. Reading the callers turned up two more readers of logs,
after the first version already passed its fleet test. `rescue` could hand stock etcd a log with both copies, which would apply both. And `salvage` would have printed a
repeat as a lost write, for a person to make again. Each now has a test that fails without its fix.

**How a ticket expires.**

| option | why not, or why |
| --- | --- |
| By the gateway's clock | One gateway whose clock is ahead would expire every other's tickets |
| By revision | An override moves the revision by 10⁹, which would end old tickets for free. But grants and failed comparisons make no revision, so the table would have no bound |
| By the bytes of the replies that are kept | The best bound on space. But a crash can cost one member a reply, and it would then expire other tickets than its peers |
| **By a count of tickets, and the override's number** | Chosen. Replies are limited to 1 KiB, and decide nothing |

That crash was the surprise. etcd lets go of the database's lock between a write and the moment when its reply is known, and a commit can fall there. So the ticket's row is written
first, under the write's own lock, and a write that then fails has used its ticket up. Two refusals about logins are the exception, since the member looks again and proposes once more.

The rows are keyed by their number and not by their ID, with a map in memory to find them. By its source, etcd sorts its whole buffer of recent writes again after each key that is out of order.

## Who holds the keys

| option | why not, or why |
| --- | --- |
| The operators issue each gateway a certificate for each cluster that chose it | Renewal, revocation and the authority's rotation would each need a new case, on hosts and on Kubernetes. A key would outlast the cluster's choice |
| **A member signs each handshake for the gateway, and judges the client's certificate itself** | Chosen. The gateway holds no key, and needs no list of authorities or revocations. The operators only pass the setting on. A new client costs four more round trips to its member |

The member's key also opens its peers' ports, so it must not sign just anything. Go's TLS can hand a signer the whole message in place of its hash, and the member signs only a server's.

One connection to a member for each client keeps every rule that goes by connection: limits, fair turns, revocation and rotation. Sharing connections would spare the members a herd of
handshakes after a failure, and this design does not. It would need each of those rules written again in the gateway, so it was not built.

gRPC's own server and client were the first plan for the gateway. They read each message whole, so one tenant's range of 2 GB could end the gateway for all. With `net/http` a message's length
is known before its body, and one that does not fit is passed on as it comes.

`net/http` credits a cancelled request's unread body to the connection twice if the handler goes on to read it, and panics when the window overflows. The fear was that one client could end the gateway so.
A raw client that cancelled requests of 60 kB reached the panic after 36,064. But `net/http` recovers from it, so only that client's connection was closed, and another's watch went on. The gateway now reads
nothing of a request that has been cancelled. After 80,000 such requests the window was 10 MB too large, which is what a race with the cancellation leaves.

## What it still fails, and why

The aim was no failed request. The two that failed above, and all five in the first run of the fleet test, were compare-and-swaps whose comparison failed at the next member.
The dead leader may have logged the first copy where the comparison held, and an override from its disk would keep that. [The same reasoning](../bugs/a-second-proposal-said-too-much.md)
already withholds such a result from a member's own second proposal. To answer would reach zero, and break promise 1. The first version withheld it after any loss. Now the gateway knows each member's term,
and the result is given if no election has come between the copies. That covers a follower's death, which is the common one for a gateway that prefers its own zone. The runs above killed leaders.

- **`Lock` and `Campaign` are not sent again.** With a ticket, both copies would believe that the same put was theirs. The old member deletes that key when its call ends, perhaps after the new one has granted the lock.
- **JSON is passed on as bytes.** To retry it would take a second copy of the rules for calls and for watches, and WebSockets besides.
- **Nothing is hedged.** A second copy of a transaction turns a failed comparison into an unknown outcome, so a needless move is not free even here. The gateway moves a client at the same verdicts as with `pass`.

## What a separate check found

It recorded clients in four runs on real hosts, with power cuts, 9 overrides, a rotation and about 60,000 acknowledged writes. It did not cover Kubernetes. None was applied twice, no watch had a gap, and no call had the wrong rights.
But unanswered renewals were kept in a map, on the guess that every client matches a reply by its lease's ID. So they were resent in any order, and a client that pairs replies
with requests by position took another lease's TTL for its own, five times in one run. They are now a queue (`TestUnansweredRenewalsAreSentAgainInTheirOrder`).

## Tests

`TestAWriteIsAppliedAtMostOnce` runs the rule through delays, restarts and overrides, and `TestEachWeakenedRuleAppliesAWriteTwice` catches five weakened forms. It is a simulation of its own,
because the seeded one has no gateway, and adding one would move every seed's draws. Real members are tested in `node/member/ticketed_test.go` and `retrying_test.go`, and a fleet in
`TestEveryPromiseHoldsThroughTheRetryingGateway`.
