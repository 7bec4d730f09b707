# `delete` offered an earlier namesake's snapshot as the way to undo it

**Found by** a model tester of backups and deletion.

**How it showed.** A restored cluster was deleted before its first backup, and an empty one of its name was made and deleted. The command's advice to undo that imported the first one's keys, and its `erase` removed that one's only snapshot.

**Cause.** The clusters of a name share `NAME/imported/`, and the command took all of it for this one's.

**Fix.** It counts only the snapshots that the record or a certificate names. It prints the `erase` of that folder only if no other is there.

**Test.** `cli` `TestADeletionOffersNoSnapshotThatANamesakeImported`.
