# A plan with no guarantee archived nothing

**Found by** the fixer of a blocked cluster's archive, as what that fix left.

**How it showed.** The store lacked a cluster's last acknowledged writes for as long as the cluster was unproved, was disputed and had no quorum, or had only a mirror left. A restore of the latest was refused, or went without them.

**Cause.** The archive was taken only as far as the plan guarantees. That is what an override would keep, and so says nothing of a mirror with no database, or of copies that differ. An unproved record was passed over.

**Fix.** For those, the operator takes a look, and has the archive reach the last entry of the opened generation that is known to be committed and is in a copy in reach. It looks again at times that double, up to 5 minutes, since a copy may return while the plan stays the same. After an override the certificate gives that entry. Copies in dispute share their log, so only the revision is in doubt: the segment says the lowest of two or more, or none, and a restore of the latest replays all of it anyway.

**Left out on purpose.** A cluster that the store speaks against, one that is contested by a namesake, and a rebuilt record that only guesses which generation opened. The next generation need not go on from such entries, and would then be blocked as behind its own store.

**Cost.** A look and a listing of the archive for each such cluster, seven times in the first 5 minutes and once in 5 minutes after.

**Tests.** `TestAnUnprovedClustersLastWritesAreArchived`, `TestADisputesLastWritesAreArchivedWithNoQuorum`, `TestTheLastWritesInALoneMirrorAreArchived` and `evidence` `TestOnlyWhatIsKnownToBeCommittedIsForTheArchive`.
