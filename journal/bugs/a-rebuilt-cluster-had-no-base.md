# A rebuilt cluster had no base until its snapshot

**Found by** a model tester of the operator's tools. It is what was left of [an earlier fix](a-history-that-began-again-had-no-base.md).

**How it showed.** A cluster with `mirror: all` was rebuilt from the archive, and lost every volume again before its next snapshot was stored. It was blocked as `no-base`, though the store and its old and new mirrors had every entry.

**Cause.** The rebuilt source began its log at an entry that no other log had, as an override's does. Nothing could be joined to that.

**Fix.** Its log now goes on from the end of the archive, through the tail, as a cold source's does (`etcddir/rebuilt.go`). Its first mirrors reach back to the end of the old ones.
Rule 14 joins them with no new case, and the archive has no gap. An old volume that returns can now follow that log, or be a base for it, so the log has entries for what the replay did outside it:

| outside the log | in the log |
| --- | --- |
| The replay applies no change of membership | The database gets every member that may be in force, and the usual first entries remove them |
| A snapshot has no checkpoints of leases, and the replay drops the rest | Entries that clear every lease's. A follower that kept one would cut a renewed lease short once it led |

**Wrong guess.** The first try left the source alone in the database, and let etcd reject the removals. The second rebuild then crashed at each boot: etcd reads a member's announcement again
even below the consistent index, and panics if it never knew that member.

| other way | against |
| --- | --- |
| Answer no client until the snapshot is stored | It hangs with the store away, and with a limit on the wait it only narrows the window. The generation has opened by then, so the loss still blocks it |
| A made-up entry that joins the two logs in the verdict | It needs the certificates in every case, and leaves the archive its gap |

**Cost.** The tail is read twice more, and stays in the source's log. One entry for each 1,000 leases.

**Still open** at the time, and since closed by [a bridge](../decisions/a-bridge-into-a-new-history.md), after an override from a survivor. That database may have writes which were never archived or mirrored. It then exists only on the new volumes until an upload ends, and an override must work with no store.
No record of the ledger or of a mirror can stand in for it, so only a wait for the store, with no limit, would end this.

**Tests.** `acceptance` `TestARebuiltClusterOutlivesItsVolumesBeforeItHasABase`, which was an expected failure; `etcddir` `TestAnOldVolumeFollowsASourceThatWasRebuiltFromTheArchive`;
`mirror` `TestTheFirstMirrorsOfARebuiltClusterReachBackToTheOldOnes`. The seeded simulation models the new log. `TestAnOverriddenClusterOutlivesItsVolumesBeforeItHasABase` is the expected failure for the rest.
