# A tail was deleted with its volume

**Found by** a model that read the irreversible steps, as [an earlier entry](an-old-log-went-unread.md) says. It was not shown on real processes.

**How it shows.** A and B sync a write, and A acknowledges it. The power fails, B's disk undoes the write, and B and C recover without it. A returns after it was replaced. Its log has the write above its commit index, and it was deleted.
So was an old volume or a late mirror whose recovery a rebuild of the ledger had forgotten, whatever it had committed.

**Cause.** A tail passed for unacknowledged, and a copy with nothing to be judged against passed for redundant.

**Fix.** The earlier entry held that only the commit index tells a dead leader's tail from a lost write. The certificate does too. If its majority stands without the volumes at rest, no volume's undoing changed it, which covers a hot recovery.
Otherwise, or with no certificate, a volume that would have had the freshest log is kept. So is a copy whose generation a lost ledger ended, if no origin is left to judge it by.

**Cost.** A recovery from stopped members can leave the dead leader's volume until the cluster is deleted. `explain` names it. No incident is raised, since no loss is known.

**Not done then, and [fixed since](a-tail-went-with-a-rejoin.md).** The tail still goes if its volume rejoins the cluster or has lost its database, or if it is in a late mirror that the recovery did not need. Raft cuts the same tail when B and C merely elect a leader,
so closing this means saving every tail that any member cuts. A mirror that testified is trusted not to have undone the write.

**Tests.** `plan` `TestARetiredVolumeWhoseTailMayHaveBeenAcknowledgedIsKept`, `TestATailIsRuledOutOnlyByAMajorityThatNeverStopped`, `TestARetiredVolumeIsKeptIfARebuildForgotWhatFollowedIt` and
`TestALateMirrorIsKeptIfARebuildForgotWhatFollowedIt`; `operator` `TestARetiredVolumesTailIsDoubtedUnlessACertificateRulesItOut`. `TestALateMirrorsTailIsKeptIfTheMajorityWasAtRest` is an expected failure.
The seeded simulation does not read a retired volume's log, so this has no weakened form.
