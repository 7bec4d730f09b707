# A joiner passed for rolled back

**Found by** a model that [upgraded a starved fleet](a-sound-upgrade-stopped-for-good.md).

**How it showed.** Just after a recovery, a sound volume was replaced as `rolled-back`, for holding its member of the generation before.

**Cause.** A look is not one moment. A member's rejoin and its addition are sent together, so its agent can answer before both, and the leader after both. The planner took the learner's role from the leader, and held the agent's older word against it.
This was found by reading. It gives the same refusal, but the starved run was not repeated.

**Fix.** A volume is judged by the role that was on record when the look began. One that has really gone back is found by the next look.

**Test.** `plan` `TestAJoinerThatIsAddedDuringALookHasNotGoneBack`.
