# A deletion left a gap before its last backup

**Found by** reading the code, after a report that a deletion once left older revisions unrestorable. That run's store was not examined, so this is a cause that gives the symptom, and may not be the one that did.

**How it showed.** After `delete`, `restore --to-revision` refused the revisions between the archive's end and the last backup. For a cluster that was a few seconds old, that was all of them but the last. No key was lost.

**Cause.** After the last backup, the leader is asked to bring the archive up to date, and the deletion goes on if none does, as during an election. The sealed volume then stored only a snapshot, or nothing if the last backup had all of its writes. The volumes were destroyed with the only copies of those entries.

**Fix.** The sealed volume's agent first takes the archive on to the newest snapshot, whose last entry is known to be committed. A failure is only logged, since the snapshot has the data.

**Left as it is.** Writes that are acknowledged between the last backup and the seal may be only in the final snapshot, so they can't be restored to singly.

**Test.** `agent` `TestADeletionArchivesWhatNoLeaderHasBeforeTheLastBackup`.
