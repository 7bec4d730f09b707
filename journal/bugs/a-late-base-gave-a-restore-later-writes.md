# A late base gave a restore later writes

**Found by** a model tester of the fix that stores a base for a cluster which reuses a name. That fix caused it, and no release had it.

**How it showed.** Thirty clusters were deleted and applied again, beside a slow store. A restore of one to a time exited 0, with a write from 17 s after that time.

**Cause.** Such a cluster waits only 5 s for the upload of its first database, and the upload went on trying. A try after the opening copied the tenant's writes too, and the store dated that copy at the opening.

**Fix.** A member refuses that copy once it has heard of the opening. It checks after it has fixed what it would send. The store also takes a first database only at the history's very first revision, which covers members of earlier releases.

**Cost.** A cluster whose upload is late has no base until its first snapshot, as before.

**Tests.** `member` `TestOnlyAMemberThatHasNotOpenedGivesItsFirstDatabase` and `backup` `TestANamesakesFirstDatabaseIsABaseOnlyOfItsFirstHistory`. Both failed without the fix, and the tester's script now passes.
