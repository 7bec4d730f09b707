# `down` on a renamed directory ended nothing

**Found by** a model tester of the commands.

**How it showed.** It exited 0 and left 17 processes.

**Cause.** Processes are found by the path on their command lines.

**Fix.** The directory records the name that it was started under, and `down` ends those processes too. It fails if a host still
holds the lock. `up` refuses while they run.

**Test.** `TestDownEndsAFleetThatWasRenamedWhileItRan`.
