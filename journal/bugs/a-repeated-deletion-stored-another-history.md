# A repeated deletion stored another history

**Found by** a model tester of [the fix before it](a-rebuild-forgot-what-a-deletion-owed.md).

**How it showed.** A copy of a fleet repeated a deletion that the original had finished, and `restore --latest` then gave the copy's keys. In one fleet, a fenced generation came back in a rebuild without the store. Its deletion stored it, dated now, and `restore --to-time` lacked 20 acknowledged writes.

**Cause.** Only the rebuild compared the logs with the store. It can't if the store is away or another's, and it doesn't read the end of a deleted cluster. No finding was taken for agreement.

**Fix.** The operator looks just before the upload. If the store has a finished deletion, there is nothing to store. Otherwise the volume's agent must show that its log has the store's last entry, by the comparison that frees a cluster which is blocked behind its store. Ordinary deletions and restores are as they were.

**Cost.** The deletion waits for `--no-backup` if that can't be shown: the log is behind the store or no longer reaches back to it, or the store ends in a snapshot whose last entry bears no time.

**Test.** `operator` `TestARepeatedDeletionStoresOnlyALogThatGoesOnFromTheStore`.

## A half-done deletion waited after a rebuild

The first deletion stored its last writes and destroyed most volumes. The repeated one owes them again, and the volume that is left makes no majority. Nothing is lost, and `plan` names `--no-backup`.

A stored record with no debt doesn't show that the writes were stored, since an order of an earlier release never had one. Nor do missing volumes, which may have been lost. So the cluster's [journal](../decisions/one-journal-and-branches.md) now has an entry for it, which names the generation. A fleet at version 0.1 has no journal, and still waits. `admin` `TestARepeatedDeletionOwesNothingThatTheFirstHasStored` was the expected failure.
