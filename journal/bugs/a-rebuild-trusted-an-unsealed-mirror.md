# A rebuild trusted an unsealed mirror

**Found by** a model that reviewed the limits.

**How it showed.** A voter went on alone from a sealed mirror. The ledger was lost, that voter was out of reach, its keepers had gone back, and the store had taken nothing. The rebuild reopened the majority that it had replaced.

**Cause.** A mirror that was read and unsealed counted as proof that no recovery had used it.

**Fix.** While a volume is missing or a machine is silent, every majority must have an unsealed voter with no mirror. That is [the attempt which was once taken out](what-a-rebuild-cannot-know.md) for its cost. The cost is a wait, and the bug lost writes.

**Cost.** A mirrored cluster that has merely lost one member is blocked after a rebuild until that volume returns, and needs an override if it never does. On hosts and Kubernetes, any silent machine blocks a cluster whose majority is mirrored. Three tests of `restate` had expected such a cluster to go on.

**What remains.** The same faults, if a sealed volume goes back too. The disks in reach then hold, bit for bit, what those of any unmirrored cluster do when one member is down. To block that would block every cluster after the loss of a zone with the ledger. `restate` `TestARebuildRevivesNoMajorityWhoseSealedVolumeWentBack` is the expected failure.

**Tests.** `restate` `TestARebuildRevivesNoMajorityThatAnUnreadVoterReplaced` and `TestARebuildRevivesNoMajorityThatItsMirrorsReplaced`, and the blow "ledger lost with the keepers' seals", with a weakened form under rule 16. The fix hid two other weakened forms, which the blow "a generation that a survey saw is undone" now catches.
