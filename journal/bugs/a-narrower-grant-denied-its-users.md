# A narrower grant denied its users for a moment

**Found by** a model tester of [the fix that replaces permissions](a-grant-that-stopped-halfway.md). While `readwrite` became `read`, the range's readers were denied, and their watches ended.

**Cause.** In a role with two permissions from one first key, the old one must be revoked and the new one granted. Those were two proposals, a commit apart.

**Fix.** They go to Raft in one message, so no write comes between them in the log, and the proposer's death can't part them. The revocation has no request ID. From such an entry until the next,
a check outside the log that would deny waits, and is made again (`etcdhooks/users.go`). The entries are etcd's own, and the applier judges as before, so stock etcd and the first release get the same rows.

**Options that lost.** One entry that is applied in a new way would make copies differ during an upgrade. A second spelling of the range, granted for the moment, would outlive a crash, and then a later revocation.

**What remains.** A torn save [can still part the two](a-narrower-grant-was-parted.md). A member of the first release does not wait. As at any change of users or roles, a call that races with it can get `revision of auth store is old`.

**Tests.** `member` `TestAGrantOfFewerRightsKeepsTheRestMeanwhile` counted entries, which no client suffers from. It now reads and writes at every member while the rights are narrowed 40 times, and fails without the fix.
`etcdhooks` `TestACheckBetweenARevocationAndItsGrantIsJudgedByTheNextEntry` stops between the two.
The tester's program had 5 watches denied in 3 s before, and none after.
