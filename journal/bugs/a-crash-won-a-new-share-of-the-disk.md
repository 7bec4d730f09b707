# A crash won a new share of the disk

**Found by** a rehearsal of CI, in which `TestADatabaseThatOutgrowsItsShareOfTheDiskIsStoppedWithNoOperator` failed once.

**How it showed.** A member raised the alarm for its short disk, and was killed. Two seconds after its restart it ended the alarm, though nothing had been freed.

**Cause.** A member that starts with the alarm up counts its whole database as growth. It decided that once, at its first look, which comes while it is still applying its log. If the alarm was only in the log, the look missed it. A trace showed the first look ahead of the replay in 14 of 18 restarts. In those the database had the alarm already, so that it was missed in the failed run is inferred, and 48 runs did not repeat the failure.

**Fix.** The member decides afresh at each look, until it has applied all the entries that it began with.

**Test.** That one shows the bug only by chance. `TestADisksAlarmThatIsOnlyInTheLogOutlastsACrash` kills the member before it applies the alarm, and slows the replay. It failed with the fix taken out.
