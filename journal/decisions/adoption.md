# Adopting a running cluster

**Problem.** A cluster could move in only by `import`, which stops its writers for as long as the copying takes, and leaves the old cluster writable.
The aim was a pause under 1 s at any size, the same revisions, leases and users, and never two writable copies.

## How to get the writes

| option | verdict |
| --- | --- |
| Let Requorum's members join the old cluster, and remove the old ones | It needs no pause. But Requorum keeps the generation in member IDs and terms, and stock members can't be sealed or compared, so most safety rules would need a mixed mode. The old version could not join again either |
| Copy by watching, as `make-mirror` does | A watch shows no lease or user, and nothing says when it has had the last write |
| **Sit in the old cluster as a member, and propose its entries again in a copy** | The log says exactly where the history ends, and a member's vote is a fence |

## What fences the old cluster

Measured on 3.5.36, 3.6.17 and 3.7.4:

| fence | what still succeeds |
| --- | --- |
| The `NOSPACE` alarm | Deletes, revocations, expiry, renewals, new roles, reads and watches |
| The `CORRUPT` alarm | Renewals, new roles, linearizable reads and watches |
| Auth, for a user with no role | Expiry, and revoking a lease with no keys |
| Removing every member | Everything, since the last can't be removed |
| **Taking half of the votes, and falling silent** | Renewals for up to 2 s, `serializable` reads, and silent watches |

## A seat with no disk

The first design made the seats an ordinary Raft follower, with a synced log, a vote and a durable seal. A trial of it paused writes for 0.17 to 0.30 s, and showed two faults.
With three seats on one disk, the leader and that disk were a quorum, so the old cluster's durability rested on a machine of ours. And when the old leader died, the seats could hold an entry
that no survivor had, and so refuse every vote: once in four runs.

Both come from the seats' having too much say. The fence needs n of 2n votes to be withheld, but nothing needs all n to be cast. If only every second seat answers, a quorum is those and a majority
of the real members, at each membership from no seat to n. The real members are then safe by themselves, whatever a seat says. So a seat grants every vote, keeps its log in memory, and syncs nothing.

That removed the need for a home. The work runs in the operator that owns the name, and any other can take over, knowing only the record. A seat needs no durable seal either:
it is silent because no attempt begins after the decision. One danger is new, which is an operator that was only paused. It would answer for its seats again. So each attempt removes the seats of those before it,
and etcd never hears a removed ID. A crash, a takeover and a cutover that is put off are then one path.

## The price: gaps

A new seat must get the entries since the copy's last from the old leader. I took that for rare trouble, until I read that etcd from 3.6 on keeps only about 5,000 entries: a takeover of 3 s loses them at 2,000 writes a second.

| option | verdict |
| --- | --- |
| Delete the copy and begin again | Its UID changes, so every client that has moved needs new credentials, and is cut off meanwhile |
| Spool the log to disk | It is of no use to another operator |
| **Take a new snapshot, and feed the copy one transaction for each revision that it lacks** | It gives the same revisions, versions and leases. It fails if history was compacted past the copy, or the users changed |

The last also lets a seat drop its backlog, and skip a snapshot that the leader sends, so that a copy which is down never holds the old cluster up.

## Clients move first

A gateway could pass TCP to the old members, but their certificates don't name its address, and they may have no TLS. So the new members pass the calls on. A client then keeps its connection across the cutover,
and its calls can be held just before the fence. The trial, which switched a route, failed a write for each client that had one in flight. This fails none.

A relayed call goes out with the fleet's own certificate, which is often root's. It carries the header with which etcd's JSON gateway keeps its certificate from being a login.
No such means lets it be somebody else, so a client that has only a certificate can't move early.

## One log, two results

etcd 3.5.16 allows a write-only user's put with `prev_kv` in a transaction, and 3.7 denies it. With no comparison the trial lost 777 of 4,013 writes that way.
Hashes would find that, but name no key, and versions keep different rows after a compaction. So the keys are read page by page, and every later event is compared as it comes.
At first both began at the copy's revision, and a tenant that compacted twice a second, at 4,000 writes a second, made that fail for 69 s. Now no old revision is read, and a key that changed meanwhile is left to the events.
The fence then waits only for the last few, and one list of the leases. Users can't be read without a quorum, so they are compared just before, and the fence is lifted if the log shows a change since.

## What the tests found

The seeded simulation (`internal/control/adopter`) runs the real decisions against etcd's Raft. It catches five weakened rules within 14 seeds, and 4,000 seeds of the real ones pass.

- At first only one seat began as a learner. Seed 105 left an old cluster with no quorum after an abort, since a request to add a voter can arrive after the last seat was removed. Now each begins as a learner, and a late promotion finds nobody.
- It does not catch a fence that is put up before every old member has heard of the last seat, in over 3,000 seeds. That part of the rule rests on the argument, and on a table of its conditions.
- A follower passes a promotion on without its caller's certificate, so with auth on it timed out. Seats are changed at the leader.
- etcd 3.7 lists a right for the role `root`, and 3.5.16 none, which passed for a difference.

## Figures

One run each, on a quiet 32-core AMD EPYC VM, with TLS and auth. Both clusters, the operators and the backup store shared its one disk.

    go test -tags external -v ./test/acceptance -run 'TestAdoptEarlierVersions|TestAdoptWithTLS' -adopt-mb 2048

| old etcd, and members | database | caught up in | pause | longest time between two writes of a client that had moved |
| --- | --- | --- | --- | --- |
| 3.7.4, 3 | under 1 MB | | 0.02 s | 0.14 s |
| 3.6.18, 3 | 8 MB | 7 s | 0.02 s | 0.14 s |
| 3.5.16, 5 | 8 MB | 7 s | 0.02 s | 0.14 s |
| 3.6.18, 3 | 2 GB | 89 s | 0.02 s | 1.15 s |
| 3.5.16, 5 | 2 GB | 115 s | 0.01 s | 3.11 s |

The pause is the operator's, from holding the calls to the opening. No write at the new address failed, and none was lost. The last column includes a new login, and covers the whole run.
I first blamed the two long waits on the shared disk. With each wait's time on record, and a client at the old address beside the others, they point to the test itself. It opens a watch from revision 1 just after `adopt start`, and stock etcd applies no write while it reads that backlog. At 400 MB, clients at both addresses waited 0.3 s at that moment, with the old cluster's data in memory. At 300 MB the same watch cost 0.22 s with no adoption at all. That rate would give 1.5 s at 2 GB, which I have not run again.

Without that watch, the longest wait at 300 MB was 0.43 s, a second after the cutover, on a machine with a load of about 100:

    go test -tags external -v ./test/acceptance -run TestTimesOfALargeDatabase -large-mb 300

A kube-apiserver that had moved failed no request, and waited at most 0.17 s between two. In two runs that killed the operator at each step that it was seen at, sometimes with its zone or an old member, no write was lost.
A third such run ended a watch, since the relay passed on a login's failure in an old election with a code that clients take for final.
