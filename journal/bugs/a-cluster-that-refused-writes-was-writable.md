# A cluster that refused every write was called writable

**Found by** a model tester of the operator's tools.

**How it showed.** After a hot recovery in a fleet with no room, a cluster stayed on one voter. Once its mirror held 1 GiB it refused every write, as it must.
`status` counted it as writable, `explain` said that it "takes writes", and no alert paged.

**Cause.** Only the member's gate drew that conclusion from a full mirror. The operator's barrier is no tenant's write, and still committed.

**Fix.** The gate, the agent's hint and the planner share `message.OutOfMirror`. Such a cluster is `Recovering`, as one is whose quorum has hung, and `explain` gives the cause.
`Full` would have sent the reader to the quota, and raises only a ticket.

**Limit.** It still answers reads, so `report` does not count that time.

**Tests.** `operator` `TestALoneVoterWithAFullMirrorIsNotCalledWritable` and `plan` `TestALoneVoterWithAFullMirrorIsNotSaidToTakeWrites`.
