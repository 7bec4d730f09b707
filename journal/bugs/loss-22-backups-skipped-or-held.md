# Backups were skipped at a change of operator, and held by outages

**Found by** a model tester of backups, and the docs' own limits.

**How it showed.** A 40 s gap at a 20 s period. Outages that overlapped held every backup without bound.

**Cause.** A new owner waited for the cluster's next slot. The limit of 10 minutes applied to each outage, and not to the backup
that waited.

**Fix.** A new owner asks the store whether the last slot's backup exists, at the cost of one listing for each cluster. A backup
waits for half a period or 10 minutes, and then they go one at a time. A slow failure is retried within a period.

**Test.** `TestANewOwnerTakesUpTheBackupThatWasDue`, `TestOutagesWithoutEndOnlySlowBackupsDown`,
`TestASlowFailureDoesNotPutBackupsOffForHours`.
