# A rolling restart made an outage

**Found by** a model tester of [the fix to `report`](report-rests-on-what-agents-remember.md), which had missed it.

**How it showed.** One machine was off for 15 s. A second restarted in under 3 s just after, and the third's agent restarted later. `report` then listed 16 s in which 250 writes were acknowledged.

**Cause.** A member that had restarted too quickly for a break was reported as having first served just then. That counted as a second voter's return.

**Fix.** It is reported as found serving, like a member that outlived its agent.

**Test.** A case of `agent` `TestAgentsThatRestartBesideServingMembersMakeNoOutage`.
