# Backups and restores took an adoption's copy for a cluster

**Found by** three model testers, of adoption, of Kubernetes and of suspected losses.

**How it showed.** `backup` of an aborted copy exited 0 without 20 of 20 acknowledged writes. A restore to a time lacked writes from 2 s before it. After a lost site, `restore --all` opened a copy beside its old cluster. And a lost site's manifest adopted an empty etcd under the name of its real data.

**Cause.** None of them asked whether the database followed, and an adoption did not look in the store.

**Fix.** A person's backup waits until the copy has the old leader's last entry, and is refused if nothing feeds it. A restore reads the note in its result, and refuses a time, or a lost fleet's place. `adopt start` refuses a lost fleet's name, and the controller treats such an object as an ordinary one.

**Option that lost.** To give fed entries the time at which the operator received them. One that was paused reads them late from its socket, so that needs a proof from the old cluster every few milliseconds.

**Cost.** No time before a cutover can be restored to, even where the copy was current. Revisions can. Scheduled backups and the last one before a deletion still take the copy as it is.

**Tests.** `adopter` `TestACopyThatIsNotFedGivesNoBackup`, `agent` `TestACopyIsRestoredNeitherToATimeNorInALostFleetsPlace` and `kubernetes` `TestALostFleetsClusterIsNotAdoptedAgain`.
