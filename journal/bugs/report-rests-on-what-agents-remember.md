# `report` rests on what agents remember

**Open.** No fix has been tried.

**Found by** a model tester of the core. In five of twelve storms, `report` omitted outages of 12 to 18 s. Four had a power cut of the whole site.

**Causes.** An outage is the overlap of the voters' latest breaks, and an agent keeps one break, in memory. Each cause was found by reading, and shows in a test of `agent` that joins the agent's timing to the operator's. None was traced in the tester's own runs.

| cause | expected failure |
| --- | --- |
| After a power cut no agent knows the beginning. The operators' date stands in only if the cluster was blocked, closed or paused | `TestAPowerCutOfEveryVoterGoesOnRecord` |
| One voter's next break of 3 s displaces the outage, if no operator has recorded it yet | `TestAVotersLaterBreakHidesNoOutage` |
| A restarted agent's member counts as never having served. If two restart as the third voter returns, its absence is listed as an outage | `TestAgentsThatRestartBesideServingMembersMakeNoOutage` |

**To try.** Agents save when each member last served, and report several breaks. A saved time is no beginning for a member that outlived its agent. The tests model a restart as an empty `service`, and must then load what was saved.

**Not explained.** Whether these also cause the wrong outages after a hot recovery on an overloaded host.
