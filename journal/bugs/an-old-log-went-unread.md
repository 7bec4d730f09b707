# An old log went unread before its volume was deleted

**Found by** a model that read [every irreversible step](../decisions/every-irreversible-step.md). It was not shown on real processes.

**How it shows.** A volume undoes its last writes unseen (rule 7's window), and a recovery goes on without them while their other copy is away. That copy returns as a retired
volume, and is the only place that has them. It is kept if its log committed an entry that the cluster lacks. But it was deleted all the same if a second recovery had come first, or if one row of its database was damaged.

**Cause.** The log was held against the record's origin, which is only the last recovery's. And the log was read only after the database had been compared, which a damaged row ends.

**Fix.** `operator.withCommit` finds the origin that followed the volume's own generation, in the certificates if need be, and reads the log of a volume with a damaged row too. It costs one read of the
ledger, and one more of a damaged volume.

**Test.** `operator` `TestARetiredVolumesLogIsHeldAgainstTheRecoveryOfItsOwnGeneration`, and `plan` `TestARetiredVolumeWhoseLogCommittedMoreThanTheClusterHasIsKept`.

**Not done.** Keeping every volume whose log goes past the origin: a dead leader nearly always has entries that never committed, so each recovery would leave a volume for good. Only its commit index tells the two apart.
