# The backup that an earlier outage found hid fresher ones

**Found by** a model tester of [the fix for an unreadable newest record](an-unread-newest-record-hid-every-backup.md). A cluster was blocked for a moment, and stayed short of a member through four more backups.
The last one's record could not be read, and every volume was lost. `plan` and `override` used the backup from the first outage, and kept 10 keys where 40 could be.

**Cause.** A worker remembers what the store last said, and a stand-in never displaced that, however old it was. The memory also outlived a pruning and an override.

**Fix.** The fresher of the two is offered. The remembered one is dropped if the listing no longer has it, if a dispute may have withdrawn it, or once another generation has opened.

**Cost.** If the store can't be listed, `plan` no longer names a backup that was found in an earlier generation. It says that the store could not be listed, as it does after an operator's restart.

**Test.** `operator` `TestWhatAnEarlierOutageFoundIsOfferedOnlyWhileItIsTheBest`.
