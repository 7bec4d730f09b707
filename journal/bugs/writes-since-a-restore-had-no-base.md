# The writes since a restore had no base

**Found by** a model tester of the operator's tools, as what was left of [an earlier fix](an-override-chose-what-a-restore-gave-up.md).

**How it showed.** A cluster was restored in place and written to, and lost every volume before its first backup. Three sound mirrors held the writes, and it was blocked as `no-base`.
With no mirrors, `plan` did not mention the archive. An override went back to the restore's snapshot.

**Cause.** A source changes the snapshot outside any log: it revokes leases and leaps. So no stored snapshot led to the new log. The archive also began wherever the leader
had got to by its first round, and a mirror at the members' floors, so neither reached back to the log's first entry.

**Fix.** Those changes follow from the origin alone, so any agent can make them again (`etcddir.BeginAgain`). `evidence.Began` offers the snapshot, with that recipe, as the base of the rebuild
from the archive and of a blocked cluster's `restore`. The archive and the first mirrors begin at the generation's first entry. That also covers an import, `restore --as`, and an override from a backup.
The revocations of released leases depend on what could be read, so they moved from the database into the new log.

| other way | against |
| --- | --- |
| Open only after the first backup | Minutes more for a large database, and an override must work with no store |
| Have the source upload its database | The store would hold a snapshot of a generation that may never open, which a rebuild of the ledger takes for a later history |
| Offer that base while the cluster serves | `backups` would list revisions that go 15 s later, when the first backup deletes the snapshot |

**Wrong guess.** Asking for an earlier start in the mirror's record was not enough, since a keeper raises that to the other members' floors.

**Cost.** Such a rebuild or restore passes over the database once more. `backups` lists the snapshots twice. A backup in a certificate has one more optional field.

**Left.** After an override from a survivor, or a rebuild from the archive, the new history still has no base in the store until its first backup. Only the lost volumes had that database.

**Tests.** `acceptance` `TestARestoredClusterIsRebuiltFromItsMirrorsBeforeItsFirstBackup` and `TestARestoredClusterIsRestoredFromItsArchiveBeforeItsFirstBackup`, which failed before.
`TestAHistoryBeganWithWhatItsSourceMadeOfASnapshot`, `TestTheFirstMirrorsReachBackToTheSnapshotThatAGenerationBeganFrom`.
