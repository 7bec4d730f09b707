# `salvage` matched no fingerprint

**Found by** the first test on a real fleet of a write that is proposed twice. After an override to a deposed leader, `salvage` printed two writes that the cluster had kept, and exited 0.

**Cause.** A request's fingerprint covered its unknown fields. One of those is the time at which it entered Raft, which differs for each proposal. The unit tests built their entries by hand, with no time.

**Fix.** The fingerprint leaves unknown fields out, and the unit tests stamp their entries.

**Test.** `TestSalvagePrintsNoWriteAsLostWhoseFirstProposalWasKept`. Its first version killed the cut-off leader too early. The writes then reached the followers after all, and nothing was proposed twice.
