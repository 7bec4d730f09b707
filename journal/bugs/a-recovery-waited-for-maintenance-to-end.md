# A recovery waited for maintenance to end

**Found by** a model tester of upgrades and maintenance.

**How it showed.** Of three machines, one was dead and one was in maintenance and running. The cluster stayed blocked until the maintenance ended.

**Cause.** A machine in maintenance gets no volume and no mirror, so the source had no second disk.

**Fix.** A cluster that is down, in a fleet where fewer than two other machines have room, is planned as if those in maintenance had room. They still keep no mirror, so it opens on two voters, after the 10 s that it waits for one. A drained machine is still never used: that is an order to keep it empty.

**Test.** `plan` `TestOnlyAClusterThatIsDownTakesAMachineInMaintenance`.
