# The store never learns of a deletion that it was down for

**Found by** a model tester of backups and deletion.

**How it showed.** A cluster was deleted with `--no-backup` while the store was down. After a later rebuild of the ledger from nothing it was listed as blocked, and `plan` offered its backup.
A write of its record that reached the store late did the same.

**Cause.** The deletion writes its record to the store once, over the earlier one, and goes on if that fails.

**Fixed in part.** It [stays deleted](a-twice-deleted-name-came-back.md) if the name has been used again, as in the tester's case.

**Still open,** and not tried, if it has not. The ledger would have to keep the deletions that the store has yet to hear of, and write each under a key of its own. `delete` it again.

**Test.** `acceptance` `TestTheStoreLearnsOfADeletionThatItWasDownFor` is the expected failure.
