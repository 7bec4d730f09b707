# A deletion lost the writes after its last backup

**Found by** a model tester of suspected losses.

**How it showed.** A client wrote while `delete` ran. 36 of its 123 acknowledged writes were in no backup and no archive. Another tester saw `delete` take no last backup of a cluster that still served after a rebuild of the ledger.

**Cause.** Members served on after the backup, and nothing stored the end of their logs. A cluster whose record was unproved was taken for blocked.

**Fix.** A deletion that follows a last backup seals the members, and retires none until the freshest of a majority's volumes is in the store (`plan/lastwrites.go`). No snapshot is made if the store has all of that log already. `--no-backup` ends the wait. An unproved cluster that serves gets a last backup.

**Options.** Archiving only the entries would be cheaper, but a segment names its revision, which nobody knows for entries that were never applied. A new field in the record would stop older operators, and one in the request would be refused by them. So the order is a call of its own, and the record uses `Baseless`.

**Cost.** A cluster that is being written is copied to the store twice. Its deletion waits if the store, or a majority of its volumes, goes away just after the backup. An operator of release ddde32ba does not wait.

**Tests.** `acceptance` `TestADeletionStoresTheWritesThatFollowItsLastBackup`; `plan` `TestADeletionDestroysNothingUntilAMajoritysFreshestLogIsStored`; `fleet` `TestAnUnprovedClusterThatServesGetsALastBackup`.
