# hang-2: a recovery waited for ever

**Found by** a model tester of grey failures, and a model reviewer of what the code assumes of Linux.

**How it showed.** A new generation waited for a third voter that was cut off, for a source on a machine with a read-only disk, or for a boot that never ended.
The cluster neither served nor was blocked.

**Cause.** The planner had no limit for any of these, and a start that failed counted as no fault.

**Fix.** [Every wait ends](../decisions/every-wait-ends.md). A generation opens on two disks, a source that can't start gives way, and a boot has a limit that grows with the
data.

**Tests.** `TestASourceThatItsMachineCannotStartGivesWay`, `TestABootHasAnEndThatGrowsWithTheData` and `TestChronicFaults`.
