# A snapshot's keys came before its roles

**Found by** a model tester of the clients, from a lead that an earlier one had only read.

**How it showed.** A follower was paused while a user's role was revoked and a secret was written. It caught up by snapshot, and in 3 of 5 installs sent the secret to that user's watches.

**Cause.** etcd restores the keys, which wakes the watches, and only later the users and roles.

**Fix.** A stream judges a message only once an install has ended. A read that met one fails with `Unavailable`, and its client tries again.

**Dropped.** To restore the roles first. Passwords are read from the backend, which changes later still.

**Test.** `etcdhooks` `TestNothingIsJudgedBetweenASnapshotsKeysAndItsUsers` shows the wait. `member` `TestAMemberThatInstallsASnapshotShowsNoKeyByItsOldRoles` stops a real member between the two, by hooks in etcd's logger and tracer.
Without the fix both its watch and its read get the key.
