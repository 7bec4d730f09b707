# A large deletion in a gap stalled an adoption

**Found by** a model tester of adoption.

**How it showed.** The old leader sent its whole database 55 times in 70 s, and the copy never caught up.

**Cause.** A revision that deleted 130,000 keys became one transaction with a deletion for each, which no call to a member can carry.

**Fix.** In a revision of over 1 MiB, each run of deletions that passes over no living key becomes a range. A request that is still too large gives the adoption up.

**Wrong guess.** That one view of the snapshot could be walked again inside its own walk. It reads each page once, and takes a second visit for damage.

**Cost.** One pass over the snapshot for each such revision, with its keys' names in memory.

**Test.** `etcddb` `TestALargeDeletionIsSentAsRangesThatSpareOtherKeys`.
