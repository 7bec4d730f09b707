# A machine that went back had a cluster buried

**Found by** a model tester of suspected losses, from what [an earlier entry](a-machine-with-no-list-disowned-its-volumes.md) had left.

**How it showed.** A rebuild revived a deleted cluster, which took a write. The ledger was lost again with two of its volumes, while the third machine ran an older copy of its disk. The rebuild took the cluster for deleted, and nothing offered the volume when it returned.

**Cause.** A rebuild infers a deletion from a later namesake, and wrote that down exactly as a person's order is written.

**Wrong guess.** That it would do to count a volume that its machine leaves out as unread. With the ledger's rows lost, nothing lists that volume at all. And the same inference buries a cluster whose volumes are merely out of reach, if its namesake lives.

**Fix.** An inferred deletion has a second key, with the last version at which the cluster was seen to serve. A volume that shows it serving under a later ledger refutes it, and the cluster is listed again. A person's deletion removes that key. On plain hosts, a volume that was struck off because its machine left it out is listed again when the machine names it.

**What remains.** Keepers delete the cluster's mirrors meanwhile. A deletion that an earlier release inferred has no such key.

**Tests.** `restate` `TestAVolumeThatTheSurveyMissedRefutesAnInferredDeletion`, and `hosts` `TestAVolumeThatItsMachineLeftOutIsListedAgainWhenItReturns`.
