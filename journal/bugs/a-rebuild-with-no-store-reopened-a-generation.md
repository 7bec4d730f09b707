# A rebuild with no store reopened a replaced generation

**Found by** a model tester of the core.

**How it showed.** On plain hosts, a cluster that lay wholly in a dead zone was recovered from its mirrors, took a write, and regrew. Its new machines then went off, every operator's disk was lost, the store's mount went away, and the first zone returned. The rebuild reopened generation 1, a read gave the old value, and revision 3 was used again. An override in place of the recovery ended the same way.

**Cause.** The list of machines was lost with the ledger, so none counted as silent. [The fix before](a-rebuild-reopened-a-generation-whose-keepers-were-unread.md) covered only a keeper that nothing lists. Here the keepers answered, and had long since deleted the mirrors. That fix had mended the example and not the kind.

**Fix.** Two things can replace a generation and leave all its volumes untouched. An override tells the store first, and a recovery from mirrors seals those of a majority. If the rebuild hears a machine that its list lacks, a cluster is now blocked until both are ruled out.

**Wrong guess.** At first a sealed volume lifted the doubt, as if it showed that the recovery had gone by volumes. A model tester of the fix lost a write through that: a volume that returns after a recovery is sealed too, and a read-only store had not heard of the opening.

**Not chosen.** To treat such a platform as if a machine were always silent. A rebuild in the middle of a recovery would then need an override, though it had read every volume.

At first the rule held for every rebuild on hosts. Two tests showed that a fleet then stopped with the store away, though its operator still had the list and every machine answered. The narrower rule at first missed a cluster whose volumes returned only after the rebuild, and a third model tester lost a write through that. Every later survey now has the doubt.

**What remains.** A list that is old passes for whole if every machine that it lacks is off.

**Cost.** Such a rebuild that can't read the store blocks every cluster until it can. One silent machine had that effect already. A cluster whose majority is mirrored needs an override if the ledger was lost between its seals and its next generation.

**Test.** `restate` `TestMachinesThatNothingNamesMayHaveALaterGeneration`. The blow "ledger lost with its list of machines" catches a weakened form under rule 16.
