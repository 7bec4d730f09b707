# `list` called a serving cluster `Recovering`

**Found by** a model tester of the control plane.

**How it showed.** The agents of two of a cluster's three machines hung. Their members ran on and every write succeeded, while `list` said `Recovering`
and `status` counted the cluster as not writable.

**Cause.** A voter on a silent machine was counted as stopped. Silence shows only that the agent does not answer.

**Fix.** While another voter reports that it serves, and has raised no alarm, it hears a majority. Voters on silent machines then count as unknown, and the
cluster is `Unknown`. The survivor's alarm, after 1 s with no majority, makes it `Recovering` as before. No decision reads this state.

**Test.** `operator` `TestAClusterWhoseAgentsHangIsNotCalledRecovering`.
