# A zeroed sector in a mirror's last save passed for a torn write

**Found by** the model that [masked saves](zeros-in-a-mirrors-last-save.md), as what its fix left.

**How it showed.** In a package test, one sector of an answered save was zeroed. The keeper cut the save off, and testified without it.

**Cause.** A sector of zeros was taken for one that was never written. The file can't tell that from one that was written, answered and lost.

**Fix.** Only a frame that ends early is torn. Any other bad frame is damage, so the mirror counts for nothing until its member has mended or replaced it.
The mask had no other use, and is gone. Segments have format 3, and those of formats 1 and 2, which no release wrote, count as damaged.

**Cost.** A keeper that loses power in mid-save, on a file system that lengthens a file before its data is down, now loses that mirror as evidence.
If its member's volume is lost at the same time, the cluster may block where it would have recovered.

**Not chosen.** A mark after each sync would tell the two apart, if it were synced too, which doubles the time of a save.

**Tests.** `keeper` `TestAnAnsweredSaveThatTurnsToZerosIsDamage`. `TestATornSaveIsCutOff` no longer expects a frame with a hole to be cut off.
