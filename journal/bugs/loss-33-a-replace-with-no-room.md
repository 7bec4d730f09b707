# A `replace` with nowhere to go stopped retuning for good

**Found by** a model tester of the commands.

**How it showed.** On three machines it exited 0. The marks could not be undone, and a new quota never took effect.

**Cause.** Nothing checked that a new member had a place, and only a cluster with no marks is retuned.

**Fix.** It is refused for a whole cluster if every machine is full, is drained or has a member.

**Test.** `TestAReplacementWithNowhereToGoIsRefused`.
