# `backups` listed times that `restore` refused

- **Found by** the developer who made `restore` refuse times whose writes no agent had timed.
- **Cause.** The times are inside the segments, and `backups` reads only names. It also cut an era's start down to a whole second, which is before the era.
- **Fix.** A segment's name covers its untimed writes, and each era lists those. Times are printed in full. The list errs on the wide side: it has one interval for each segment.
- **Test.** `TestAnEraNamesTheTimesThatCannotBeRestored`.
