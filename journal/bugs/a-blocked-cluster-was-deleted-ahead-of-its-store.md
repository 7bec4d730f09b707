# A blocked cluster was deleted ahead of its store

**Found by** the model that fixed [what a rebuild forgot of a deletion](a-rebuild-forgot-what-a-deletion-owed.md), as the same mistake.

**How it showed.** In the code. If a cluster loses two of three volumes while the store is away, only the survivor has its last writes, and `delete` checked nothing.

**Cause.** A blocked cluster's last entries are archived in the background, and a deletion ended those tries.

**Fix.** The order first archives all that the plan guarantees, and is refused if that fails, unless `--no-backup` is given.

**Not chosen.** To owe the last writes, which needs a majority. Most blocked clusters would then wait for `--no-backup`.

**Cost.** Such a cluster can't be deleted while the store is down, but with `--no-backup` from this release's command. An adoption's copy that is blocked waits too.

**What remains.** A plan that names no survivor's entry, as in a dispute or after a rebuild that read too little, has only the background's tries. Nothing there tells a copy that is lost from one that is slow, so a cluster with no data left would be refused too. `delete` says that it took no last backup.

**Tests.** `admin` `TestABlockedClusterIsNotDeletedAheadOfItsStore`. The case also passed twice on real processes, but a stall can take the survivor out of the plan, so that is no test. `operator` `TestADeletionWaitsForTheLastWritesThoughThePlanNamesNoSurvivor` is the expected failure.
