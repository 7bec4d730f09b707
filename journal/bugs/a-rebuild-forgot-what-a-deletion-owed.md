# A rebuild forgot what a deletion owed

**Found by** a model tester of upgrades.

**How it showed.** A cluster was deleted under a writer, and the operators' disks were lost. After the rebuild it was blocked, and its plan said to delete it again. That destroyed three sound volumes, and `restore --latest` lacked 64 to 216 acknowledged writes.

**Cause.** A rebuild keeps only the word that a deletion was ordered, and a blocked cluster gets no last backup. A note of the first order's backup had hidden that for two minutes, until [it moved into the ledger](an-old-command-deleted-without-the-last-writes.md).

**Fix.** The operator makes any deletion owe its last writes if the cluster is blocked for an earlier order, or for a store that can't be read, unless `--no-backup` is given. No note or clock counts. A rebuild also keeps the debt of a record that it replaces with a volume's later one, which it used to drop.

**Not owed.** If the rebuild saw that the members lack the store's last entry, or only guessed their generation, a snapshot could put another history in the store. If no volume is left, nothing can be stored.

**Not chosen.** To read the debt from the store's copy of the record. Machines know only that there was an order, and the store may be away.

**Cost.** Such a deletion waits for the store and a majority of the volumes, or for `--no-backup`. An earlier release's command has to give that twice, and that of ddde32ba can't.

**Tests.** `admin` `TestADeletionThatIsRepeatedAfterARebuildOwesItsLastWrites`; `restate` `TestARepeatedDeletionOwesOnlyWritesThatFollowTheStores` and `TestADeletionKeepsItsDebtWhenAVolumeHasALaterRecord`; `plan` `TestADeletionAfterARebuildWaitsOnlyWhileAVolumeIsLeft`.
