# A bulk load tore holes in the archive

**Found by** a model tester of the operator's tools.

**How it showed.** With a healthy store and no fault, 70 s of puts at 25 MB/s left 43 s of revisions that could never be restored. So did filling 1 GB at about 10 MB/s.

**Cause.** Nothing held the log back for the archive. A member marks a snapshot every 32 MiB, and etcd's purge then leaves about 56 MiB, which such a load writes in less than one
round of 7 s. Each 8 MiB segment also checked all of the log after it, so a backlog took quadratic time.

**Fix.** Every member keeps etcd's locks on its old files for 2 minutes after a mark, and the purge stops at a locked file. It lets go sooner beyond 1 GiB, or beyond half of what
the volume has free besides a copy of the database. A round checks its backlog once.

**Choice.** The hold knows nothing of the store. So writes can't wait for it, and a follower that comes to lead has the log too. A lock held by the agent could have stopped a member's boot.
More files for good would have cost every cluster that room for ever.

**Cost.** Above about 0.5 MB/s a member has up to 1 GiB more log, until 2.5 minutes after the load. Whatever reads a whole log then takes longer.

**Still open.** A load that outruns the store by more than the bounds leaves a gap. With writes that never wait and a finite volume, no design can keep it. A larger bound only moves
the limit, and costs a descriptor for each 8 MiB and time in every recovery that reads the log. `TestALogThatIsFarAheadOfTheStoreIsHeld` is the expected failure. A restart [is covered](a-restart-let-go-of-the-held-log.md).

**Tests.** `member` `TestABulkLoadsLogIsHeldForTheArchive` and `TestTheLogIsHeldBackWithinBounds`. `etcddir` `TestABacklogThatIsReadInPartsHasEachEntryOnce`.
