# wrong-11 and limit-18: the old members answered after a cutover

**Found by** [the measurements of fences](../decisions/adoption.md).

**How it showed.** Clients that stayed at the old address got stale `serializable` reads and silent watches, until a person stopped the old members.

**Cause.** Stock etcd needs no quorum for either. We had taken it that nothing could stop a member without control of its host.

**Fix.** etcd stops when a peer says that it has been removed, and the seats are peers. A second after the copy has opened, they say so to each old member (`adopter/dismissal.go`). Its data stays. If it is started again it serves no client, since it waits for a quorum first.

**Cost.** `adopt cutover` returns a second later. A supervisor of the old members sees them exit, and no snapshot can be fetched from them afterwards. If a rebuild of the ledger has lost the record, a repeat of `adopt start` is refused, since nothing shows that it names the same cluster. We first took silence for proof, and a model tester had another, stalled cluster reported as adopted.

## What remains

**The first second.** Stopping them before the opening would close it. But a rebuild of the ledger can lose the decision, and the old cluster must then be able to go on. Relayed watches also need it for their last progress.

**A member that is not told,** because it is cut off just then, or the operator dies between the decision and the telling. Such a member sees exactly what it would in a partition with no cutover, in which stock etcd answers those reads. The next operator has no seat that it could be dialled at.

**A forced cluster.** `--force-new-cluster` reads only a directory, which may have been copied before the adoption began. Nothing that the fleet does can differ between a copy that will be used so and one that won't.

**Test.** `TestAfterACutoverTheOldMembersAnswerNobody`. Its read in the first second is an expected failure.
