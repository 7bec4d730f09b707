# A recovered namesake passed for a restore

**Found by** the fixer of [a lost copy's object](a-lost-copys-object-opened-empty.md), as what that left.

**How it showed.** An `EtcdCluster` waited for the restore of its inherited cluster. While the controller was down, that cluster was deleted, and a new one of its name began a recovery. The object then took it over, with its Secret and its `deletionPolicy`. An object with `adopt` did the same with a recovered cluster that was made empty from an exported file, which has the label.

**Cause.** Any cluster past its first generation counted as the restore.

**Fix.** The record does tell the two apart. An inherited cluster's first generation counts as opened and has no member, so its restore leaves a first loss with no voter. Every other cluster has voters in a generation that opened. Losses are never dropped, and ddde32ba writes them too, so nothing new is stored.

**Not chosen.** To note the inherited record's ticket in the object's status. An earlier controller notes none, and a rebuild of the ledger gives the record another.

**Tests.** `kubernetes` `TestANamesakeThatHasRecoveredDoesNotPassForTheRestore` and `TestARestoredAdopteesObjectIsMadeAgain`, which both failed first. `fleet` `TestOnlyTheRestoreOfAnInheritedClusterWasInherited` has the rule, and `TestOneCommandRestoresALostSite` holds a real restore to it.

**Cost.** A ledger that is rebuilt with no copy of the record forgets the loss. An object that has not seen the restore by then is refused, and must be made again.
