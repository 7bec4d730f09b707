# A cluster that lacked a voter stayed full

**Found by** a model tester of stress and disk faults.

**How it showed.** On two voters of three, a tenant reached its quota, deleted everything and compacted. Puts were still refused.

**Cause.** A defragmentation was optional work, which needs a whole cluster and a steady fleet.

**Fix.** Under `NOSPACE`, the planner defragments without a turn, one voter at a time. It also restarts voters for a higher quota, if the others keep a quorum and the restart is no upgrade. On a bare quorum the higher quota still waits, since a restart would stop reads too, and `explain` says so. A lone voter is not defragmented, as it has nobody to hand over to.

**Test.** `plan` `TestAFullClusterIsDefragmentedThoughItLacksAVoterAndATurn` and `TestAFullClusterTakesAHigherQuotaWithNoTurnUnlessThatUpgradesIt`.
