# A restore in place during a pause ran when the pause ended

**Found by** a model tester of backups and restores.

**How it showed.** The command exited 1, the cluster served on, and 70 later writes were given up when the pause expired.

**Cause.** Nothing checked for a pause, and a restore of a serving cluster was exempt from lapsing.

**Fix.** It is refused during a pause, and lapses if one begins while the cluster still serves. The command reports success only
for a generation that began at its snapshot.

**Test.** `TestAPausedClusterIsNotRestoredInPlace`. The lapse was shown with the tester's script, before the refusal existed.
