# An operator's restart forgot a planned reboot

**Found by** a model tester of upgrades and maintenance.

**How it showed.** A machine was shut down in good order, and the operators were restarted. Its six members were replaced after 19 s, and not after 3 minutes.

**Cause.** Only the operators' memory said that it had left on purpose.

**Fix.** The ledger has a row with the time of each machine's leave, which is cleared when it is heard again. An operator believes the row for a machine that it has never heard. A file on the operator's disk would have missed a leave that came while it was down.

**Test.** `hosts` `TestAPlannedShutdownOutlivesTheOperators`.
