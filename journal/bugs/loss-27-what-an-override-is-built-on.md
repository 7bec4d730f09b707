# loss-27: an override passed over copies, or took one that nobody approved

**Found by** a model tester of backups and overrides, with four scripts. A reader of the code added that a volume which one override kept was no survivor for the next.

**How it showed.** `plan` named an older backup while a replaced member's volume was in reach, and the operator later deleted that volume. A condemned copy that returned
during the wait was used in place of the approved backup. An imported cluster with no backup yet had "nothing to rebuild from".

**Cause.** A retired volume counted only if its commit lay inside the log that the generation began with, so one from the current generation, or from two recoveries ago, did not.
Nobody fetched it. The source was chosen again when the override ran, from every copy. Only the cluster's own folder of the store was listed.

**Fix.** `evidence/survivors.go` sorts every copy into sound, altered and superseded. A volume of any generation that opened, with no override since, is sound, even if an unopened
override gave it up. A blocked cluster fetches those. One from before an override is a last resort that guarantees nothing. An override takes another source than its plan's only if
that is sound and holds the guarantee, and never in a dispute. It keeps every retired volume. An import's or a restore's snapshot is offered with term 0, below every volume.

**Cost.** Retired volumes of an overridden cluster stay until it is deleted. A blocked cluster makes scheduler calls for its retired volumes.

**Tests.** `plan/survivors_test.go`; `operator` `TestAnImportedSnapshotIsOfferedUntilTheClusterHasABackup`.

**Wrong guess.** Two of the scripts no longer failed, which looked like a fix. Mirrors had only taken away their trigger: the rule was still wrong for a volume replaced in the same generation.
