# One reply that dripped held a rebuild for hours

**Found by** a model tester of the latest changes to the backup store, on real processes.

**How it showed.** A proxy sent the first download of a backup at a byte a second, and all others at full speed. The override would have taken 5.7 hours.

**Cause.** A regression from [lifting the time limit of downloads](a-slow-store-never-restored.md). Any byte in 30 s counted as progress.

**Fix.** A download from a bucket that brings under 1 KiB a second for a minute begins again. The third try takes as long as it needs, so a store that is slow for all still restores.
It does not go on from where it was, since some objects are replaced in place.

**Cost.** A store that is that slow for all loses two tries for each object. A third reply that drips, or one just above the floor, is still waited for.

**Test.** `backup` `TestAReplyThatDripsIsAskedForAgain`, on a made-up clock.
