# An agent's pause passed for an outage

**Found by** a model developer, who read the code for the cause of wrong outages that a model tester had seen on an overloaded host.

**How it showed.** The three agents of a cluster were stopped for 12 s, and its members ran on. No two acknowledged writes were more than 0.1 s apart, and `report` listed an outage of 12 s.

**Cause.** A member tells its agent its state each second. The agent dated each state by when it read it. After a pause it read them all at once, so it saw a gap and then a member that served. A starved agent makes the same false break, and that can also displace a true one that no operator has recorded yet.

**Fix.** The member puts the machine's clock into each state, and the agent goes by that. A member of an earlier release gives none, and is timed as before.

**Rerun.** On plain hosts, pauses of 12 s and 45 s now leave no outage on record.

**Not shown.** That this caused what the tester saw. It would explain both an invented and an omitted outage there, but that run could not be repeated. A pause so long that the stream's buffers fill still ends in a break.

**Wrong guesses.** [Three other causes](report-rests-on-what-agents-remember.md) were found first. All were about what an agent remembers, and none about when it listens.

**Test.** `agent` `TestAnAgentsPauseIsNoBreakInItsMembersService` stops a real agent beside a member that takes writes. It failed without the fix.
