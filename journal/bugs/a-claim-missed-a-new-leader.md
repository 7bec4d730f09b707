# A claim took a failed comparison for agreement

**Found by** a rehearsal of CI. `TestACopyThatClaimsTheStoreWaitsForAChoiceOfHistory` failed there, and in about one run of eight on a busy machine.

**How it showed.** `store claim` exited 0, and a cluster that was behind the store was not yet blocked. Its members had just started.

**Cause.** The comparison found the cluster behind, and then lost the race to write its record: the worker had just noted the end of the outage. A loop with logging showed that in all five failures. The claim tried once and hid every error, so a cluster with no leader, a slow agent or a ledger that was not ready also passed for one that agrees.

**Wrong guess.** That the comparison asked only a member that the reports called the leader, and those lag an election. That was read from the logs' times. It was so, and each member now says for itself whether it leads, but the test still failed.

**Fix.** A comparison ends in agreement, a block or an error. The finding is about a generation, so it is written to the record as that is then. The claim asks again until none more has been compared for 20 s. It then exits 3 and names the rest, unless no other installation can have added to them. It also compares a paused cluster, and says if that is behind.

**Tests.** `operator` `TestAClusterIsBlockedThoughItsRecordChangesWhileItIsCompared`, `TestAClaimAsksAgainUntilItHasAnAnswer` and `TestAClaimShutsNoClusterThatNoOtherInstallationCanHaveAddedTo`. The first test is unchanged.

**Cost.** A claim from another installation exits 3 while a cluster or the ledger is down, though the store is claimed.
