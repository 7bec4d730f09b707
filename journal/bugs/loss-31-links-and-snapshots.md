# A link and a snapshot got past the check for copies

**Found by** a model tester of the commands, by reading.

**How it showed.** A copy of a local fleet started on its original's backup store if `backups` was a link to elsewhere, or if the copy was a snapshot of the file system.

**Cause.** With no `backups.url` the store was taken to be inside the directory. And a snapshot keeps the inode, which was all that was compared.

**Fix.** The default store is resolved like any other. The same inode is a copy if it is under another host name, or under another path on another device. The device alone would not do, since a restart can renumber it.
The snapshot is tested by what it would record, as no test can mount one.

**Cost.** A fleet with an outside store needs `sim/home.json` removed after its host is renamed.

**Still open.** The first release recorded no home, so its directory and a copy of it are the same in every byte, and both start. To refuse both would stop every such fleet at its upgrade.
To let the first that starts claim the store would crown the copy as often as not, since a rehearsal comes before the upgrade.

**Tests.** `TestACopyIsRefusedIfItsBackupsAreALinkToTheOriginals` and `TestASnapshotOfTheFileSystemIsACopy`. `TestACopyOfAFirstReleasesFleetDoesNotShareItsBackupStore` is an expected failure.
