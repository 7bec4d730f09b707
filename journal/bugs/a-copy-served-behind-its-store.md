# A copy served on behind its store

**Found by** a model tester of the backup store. [An earlier fix](a-claimed-store-mixed-two-histories.md) only stopped the copy's backups.

**How it showed.** A copy of a fleet claimed the store after its original had run on. Its clusters were `Healthy`, and answered without the original's later writes.

**Cause.** Only agents compared the log with the store, and nothing acted on what they found.

**Fix.** When a backup is refused or an archive is late, the store's owner compares too. It reads the store's end, and then has the leader commit an entry, so a leader that only lags is never blamed. A cluster that lacks the entry is closed, sealed and blocked. A restore in place keeps the store's history, and an override the cluster's. Neither stores a part of one history on top of the other.

A stray or forged object destroys nothing. The cluster recovers by itself once that is gone, and an override goes past one that stays.

**Wrong guess.** That an unproved record stops its members when their leases end. Voters that are all in touch renew each other's, and served for minutes. So they are sealed, and so are those of [a cluster that the store calls deleted](a-claim-leaves-the-former-sites-deletion.md).

**Not chosen.** Holding the record for a survey, which remembers every generation that it sees, and so would let one object move the counters for good. Trusting the store's notes of another history, which a copy that claimed by mistake leaves against the original.

**What remains.** A copy serves until it claims the store, since a rehearsal must, and for up to about half a minute after. The seeded simulation has the block and its endings, but not the comparison, since it has no copy of a fleet.

**Cost.** Any machine's credential for the store can stop a cluster until a person acts. A copy's idle clusters need a choice too, since the original stored their gates' entries.

**Tests.** `acceptance` `TestAClusterThatTheStoreIsAheadOfStopsServing`, which was an expected failure, and `TestACopyThatClaimsTheStoreWaitsForAChoiceOfHistory`.
