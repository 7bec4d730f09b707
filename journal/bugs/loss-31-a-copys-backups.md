# A copy's backups replaced the original's data

**Found by** a model tester of the commands.

**How it showed.** After a rehearsal on a copy, an override of the original used the copy's backup, and lost a write below its
guarantee.

**Cause.** Both wrote to one store under one UID, and the same terms and indexes named different entries.

**Fix.** A directory records its path, inode and host. One that is neither the same nor moved on that host is refused, if its
store is outside it. The cost: a directory that is restored from a copy, or taken to another host, needs one file removed by a
person.

**Test.** `TestACopyOfAFleetDoesNotShareItsBackupStore`.

**Tried and left.** A prefix of its own for each copy would silently hide all earlier backups from a fleet that was only taken to
another host.
