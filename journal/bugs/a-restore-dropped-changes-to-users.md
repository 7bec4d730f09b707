# A restore to the newest revision dropped later changes to users and leases

**Found by** a model tester of backups and restores.

**How it showed.** The restore that `plan` advised exited 0 with auth off again, though `auth enable` had been archived.

**Cause.** The replay stopped at the revision, and those entries make none.

**Fix.** The newest revision of an era stands for all that is archived: the replay goes on with every entry that can change no
key.

**Test.** `TestTheNewestRevisionTakesEverySegment`, `TestADeletedClusterComesBackWithItsSpecAndItsLastLeases`.

**Tried and left.** Replaying to the end without looking would overshoot, since a segment's revision is only a lower bound.
