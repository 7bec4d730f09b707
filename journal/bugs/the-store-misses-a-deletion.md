# The store never learns of a deletion that it was down for

**Found by** a model tester of backups and deletion.

**How it showed.** A cluster was deleted with `--no-backup` while the store was down. After a later rebuild of the ledger from nothing it was listed as blocked, and `plan` offered its backup.
A write of its record that reached the store late did the same.

**Cause.** The deletion wrote its record to the store once, over the earlier one, and went on if that failed.

**Fix.** The write that removes the record from the ledger leaves its last state under `untold/`. The name's owner copies that to the store, to a key that nothing else writes, and then removes it.
An earlier fix only [kept it deleted](a-twice-deleted-name-came-back.md) if the name had been used again. To keep the record until the store answers would have been less code, but no cluster could then be deleted while the store is down.

**Without the ledger.** If every operator's disk was lost before the store was back, nothing had the deletion, and the cluster came back as blocked. Now the record goes only once the store has the deletion, or two of the
machines that hold the ledger's floor do. A rebuild asks the machines, and tells the store. `TestADeletionOutlivesEveryOperatorsDiskThoughTheStoreWasDown` failed before.

**Cost.** Each operator reads one empty range of the ledger every 2 s. A deleted cluster leaves one more small object.

**Tests.** `acceptance` `TestTheStoreLearnsOfADeletionThatItWasDownFor`, which was an expected failure, and `backup` `TestEitherRecordShowsADeletion`.
