# An override ends every lease

**Problem.** An override goes back in time. A lock that was released comes back, and one that was taken since is forgotten while its holder goes on. Release 9e8158b revoked
leases of up to 60 s, stayed shut for the longest that it could see, and read the archive, mirrors and sealed volumes for what had become of the others. That was
about 1,500 lines, mended nine times (from [a long lease](../bugs/an-override-revived-a-long-lease.md) to [a key that had moved](../bugs/an-override-deleted-a-key-that-had-moved.md)), and three
known issues remained. The plainest: one member lags, a client takes a lock for 60 s, and the other two are lost. No copy shows the lease, so a second client got the lock at once.
The lost logs are lost, so no reading of them can be complete.

**Design.** Know a bound on the TTLs before the outage, and wait it out afterwards, for lease calls only. In that case the second client now gets the lock after 70 s, and plain writes do not wait.

## Where the wait is kept

| option | verdict |
| --- | --- |
| The operator times it, as it did | It begins again at each takeover and rebuild, needs the ledger to end, and must reach every member. That was bearable for a minute, and is not for 67 |
| A deadline in the database | It trusts wall clocks, on machines that the override did not run on |
| A counter in the database, with entries that count it down | A new kind of entry, which the applier, the replay of an archive and stock etcd would each have to know |
| **A lease with a reserved ID** | Chosen. etcd already logs the time left each minute, and the member already stops that clock in an outage. It goes with the database through snapshots, recoveries and the archive |

The wait runs from the opening and not from the fence, which is earlier. That costs the seconds of the boot, and needs no time to be carried from one machine to another.

## What becomes of old leases

Revoking them in the rewrite is simpler, but deletes keys whose holders still count on them, and a restore would not give the keys as they were. So they run out by themselves, since none can be renewed.
etcd revokes 1,000 a second and starts each afresh at an election, so some can outlast their time. The reserved lease is therefore revoked only when it is the last.

`--revoke-leases` lowers the bound, and longer leases are cut to it. `0s` keeps its released meaning, that no lease ends. Read as a wait of zero, it would have deleted every leased key of a person who had asked to keep them all.

## Where the bound is kept

| place | lost with | use |
| --- | --- | --- |
| The record | The ledger | What an override reads. It is raised by compare-and-swap, so a raise either precedes the override or is refused |
| The backup store, one object for each bound | Only the store | What a rebuild adds. A copy of the record would not do, since a late upload can put an older one in its place |
| The database, as its longest grant | Every volume | What a member may grant without asking, and what seeds the record after an import, an upgrade or a rebuild |

A cluster that serves with no ledger must not lose its ordinary grants. So the least bound is 60 s, the TTL of a Go session, and any TTL that was granted once needs nobody again. The price is a wait of 66 s
for a tenant with only short leases, or none. With a least bound of zero it would wait 1.1 of its own TTLs, and its first lease of all would need the ledger and the store.
Doubling at each raise would save raises, and make Kubernetes' 3,660 s a wait of 141 minutes. Rounding to the minute makes it 67.

The bound never falls. To lower it, every member would have to give up what it may grant, and a person can shorten the wait anyway.

## What remains

- A lease that is longer than any before is refused while the ledger, the store or the member's agent is down.
- A member of 9e8158b neither asks nor refuses. The bound is unknown while one is seen, and its agent refuses the override's rewrite. If the cluster is recovered again during its wait, and then gets a voter on such a machine, that voter grants leases early.

## Wrong guess

That the seed could be one write, at an import or an upgrade. An old member can join afterwards, and a restore can bring back a database with longer leases. So the planner compares the bound with the members at every look.
