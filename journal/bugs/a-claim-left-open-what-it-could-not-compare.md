# A claim left open what it could not compare

**Found by** the fixer of [a claim that missed a new leader](a-claim-missed-a-new-leader.md), as what that left.

**How it showed.** A copy of a fleet claimed the store. A paused cluster went on serving without its original's later writes. So did one that had no leader, for some seconds after it got one.

**Cause.** Nothing could free a sound cluster once it was sealed, so the claim only named these. And a paused cluster has no worker to seal it. A survey also kept what it had read of the store before the claim, which leaves out the last entry, so it could open a cluster that it never compared.

**Fix.** [A sealed log can now be compared](a-claim-before-a-rebuild-blocks-sound-clusters.md). So when its patience ends, the claim blocks each cluster whose last entry in the store is in doubt, even in the midst of a recovery. It seals a paused one itself, since a claim is a person's order. It goes on if its caller hangs up. A survey reads the store again once that has become the fleet's.

**What remains.** With the ledger down, nothing is shut: `TestAClaimShutsAClusterThoughTheLedgerIsDown` is the expected failure. Three ways were weighed:

| way | why not |
| --- | --- |
| Refuse such a claim | The copy serves just the same, and a ledger that waits for the store would need a rebuild |
| Seal with no record | A seal that the ledger never ordered shows an old ledger, so each sound cluster would be held when it returns |
| Have an agent stop a member that differs | One forged object would then stop a cluster with no ledger to free it |

**Cost.** A sound cluster that has no leader for 20 s of a claim takes a recovery, and waits for a volume that has the store's last entry. It is not recovered from mirrors or the archive meanwhile. A paused one stays down until its pause ends.

**Tests.** `operator` `TestAClaimShutsAClusterThatItCannotCompare`, which was an expected failure, and `TestOnlyAClaimSealsAPausedClusterThatIsBehind`; `restate` `TestASurveyReadsTheStoreAgainOnceItIsClaimed`; `seeded` `TestAClusterThatAClaimShutsInMidRecoveryOpensOnlyOnceItIsFreed`. The seeded simulation still has no copy of a fleet, so it has no weakened form of the comparison.
