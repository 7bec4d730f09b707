# A backup called a machine with no address

**Found by** a model tester. A deletion's last backup failed with "no Host in request URL" just after a rebuild of the ledger. It did not repeat, so the cause is from reading.

**Cause.** A machine's report can reach an operator before the scheduler's list gives its address. The backup took that error for the store's, and did not try again.

**Fix.** Such a member does not yet count as serving, so the backup waits as it does for an election.

**Test.** `operator` `TestABackupWaitsForAMachinesAddress`.
