# Routine backups of a copy that differed

**Found by** the fixer of [a backup of such a copy](a-backup-of-a-copy-that-differed.md), as what that left.

**How it showed.** An adoption's copy refused writes that the old cluster took. Its snapshots and archive went on without them until the cutover, which may be days later, and nothing said so.

**Cause.** Only `backup` and `cutover` compared the copy with the old cluster.

**Fix.** While a copy follows, its attempt makes `backup`'s check every 10 minutes. If the copy falls short, the adoption is given up, as the cutover would.

**Not chosen.** To check before each routine snapshot. The archive would go on without it, and a copy that only lags would get none.

**What remains.** [The known cause](a-copy-denied-what-an-earlier-etcd-allowed.md) is still there. What was stored before the check can be restored until the copy is deleted, and lacks those writes. Copies that differ with no gap in their revisions are found only by the cutover. `TestACopysArchiveHasAWriteThatTheCopyAppliedDifferently` is the expected failure.

**Cost.** One entry in the old log every 10 minutes. An adoption that ends in this way names no key. While a copy lags by over 30 s, the check holds up the looks at the old cluster for that long.

**Test.** `adopter` `TestAnAdoptionEndsIfItsCopyComesToDifferWhileItFollows`, which failed first.
