# `report` rests on what agents remember

**Found by** a model tester of the core. In five of twelve storms, `report` omitted outages of 12 to 18 s. Four had a power cut of the whole site.

**Causes.** An outage is the overlap of the voters' latest breaks, and an agent kept one break, in memory. Three causes were found by reading. Each shows in a test of `agent` that joins the agent's timing to the operator's, and all three were expected failures first.

1. After a power cut no agent knew the beginning. The operators' date stood in only if the cluster was blocked, closed or paused.
2. A restarted agent's member counted as never having served. If two agents restarted as the third voter returned, its absence was listed as an outage.
3. One voter's next break of 3 s displaces the outage, if no operator has recorded it yet. **This is open** (`TestAVotersLaterBreakHidesNoOutage`).

**Fixes.** An agent keeps `served.json`, with when each member last served. It rewrites that only on a change, and otherwise sets its time once a second, with no sync. The next agent believes it only of a member that did not outlive the last one. Of a member that did, the agent says that it was found serving. That ends an outage, but no longer counts as a voter's return.

**On real processes.** After `sim kill all`, 10 s and `sim revive all`, `report` said that no outage was on record. It now lists one of 13 s.

**Designs that I dropped.**

- One time for the whole machine, in place of one for each volume. A cluster that had been blocked for an hour before the cut would have been dated from the cut.
- To believe the file of every member. Then a restart of all agents, beside members that served on, is an outage.
- For the third cause, to ignore a voter whose latest break is later than the others'. Its earlier service is all that tells two paused agents from two paused members, so that lists outages that never were. A list of breaks in each hint would only move the bound. The cause needs the operators to be away from the end of one outage until after the next break.

**Limits.** A real power cut can lose the file's last few seconds, so the outage may be dated that much too early. If every voter's agent dies first and the members later, it is dated from the agents' end (`TestAnOutageIsDatedFromItsMembersEndAndNotTheirAgents`, an expected failure). Only a file that each member touches once a second could tell, and that was not tried: it would add a write a second for each member of a full machine.

**Not explained.** Whether these also caused the wrong outages after a hot recovery on an overloaded host. [A likelier cause](an-agents-pause-passed-for-an-outage.md) was found later.

**Tests.** `agent` `TestAPowerCutOfEveryVoterGoesOnRecord` and `TestAgentsThatRestartBesideServingMembersMakeNoOutage`.
