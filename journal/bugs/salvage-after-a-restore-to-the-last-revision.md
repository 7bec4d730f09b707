# Salvage after a restore to the last revision

A model tester deleted a key that did not exist, added a role, and restored the cluster in place to its last revision. The role was kept,
and `salvage` printed it as lost and exited 0.

Such a restore goes on past the revision with whatever changes no key. It skipped every put, delete, transaction and compaction, and called the
history lost from the first of those. Now etcd's applier runs them on a store that drops changes, and the loss begins at the first that had one.

If the archive does hold a later write than the last revision that it lists, the changes to users and leases after that write are still both kept and printed.
Stopping at the write would make that exact, but could restore a cluster without the authentication that it had.

`TestARestoreToTheLastRevisionGivesUpNothingBeforeALaterWrite` shows it.
