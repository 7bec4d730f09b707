# `maintenance end` said that members were replaced

**Found by** a model tester of upgrades and maintenance.

**How it showed.** With a zone in maintenance, `maintenance end` of one of its machines exited 0, and said that the absent members "are now replaced". Nothing had changed.

**Cause.** Ending any other place than the one on record counted as a harmless repeat.

**Fix.** It is refused if the two places share a machine, with the command that works.

**Test.** `admin` `TestAMachinesMaintenanceDoesNotEndWithinItsZones`.
