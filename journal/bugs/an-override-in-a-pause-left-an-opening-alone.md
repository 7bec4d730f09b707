# An override in a pause left an opening generation alone

**Found by** a model tester of the core, by reading. It was not shown on the real programs.

**How it would show.** A generation is blocked before it opens, because its source has failed. A person pauses the cluster, overrides, and resumes. The override is not carried out while the source stays so. If the source mends, the generation opens and takes writes with the override still pending.

**Cause.** An override in a pause leaves the closing to the planner, which looked for one only in an open generation.

**Fix.** It looks before it goes on with an opening, too.

**Test.** `plan` `TestAnOverrideInAPauseClosesAGenerationThatHadYetToOpen`.

**Wrong guess.** The first test set the phase by hand, and passed without the fix, because that generation closed for another reason.
