# A write that proves a cluster and leaves nothing

`requorum verify` must show that a cluster takes writes. The keys belong to the tenant, who may watch all of them or
count on the revision not moving.

| Probe | Through the log | Seen by the tenant | Fails when out of space |
| --- | --- | --- | --- |
| Put a key, then delete it | Yes | Two revisions and two watch events | Yes |
| Delete a key that does not exist | Yes | No | **No** |
| A transaction with a put whose condition is false | Yes | No | Yes |

The first was ruled out on paper. The second was built, and gave the right answer on healthy, recovered and blocked clusters. It
was wrong: etcd allows deletes under a NOSPACE alarm, so that a tenant can make room. With the alarm raised on a
real cluster, `verify` printed that 1 of 1 took a write.

etcd charges a transaction for the puts in both its branches before it evaluates the condition (`costTxn` in
`server/storage/quota.go`), and proposes any transaction that has one. So the third probe is synced by a majority
and refused like a put, and changes nothing. `TestVerifyFailsAClusterThatIsOutOfSpace` fails with the second and
passes with the third. `TestANightOnCall` checks that the revision does not move.

The check runs in the command and not in an operator, so that it takes the tenant's way in: the stable address, a
tenant's certificate and the gate. Its keys live in a temporary directory. Using those of `requorum env` would have
left a key to every tenant on the laptop of whoever checked the fleet.
