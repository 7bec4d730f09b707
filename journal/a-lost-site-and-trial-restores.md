# A lost site, and backups that are known to work

**Problem.** A lost site took one `restore` for each of 4,000 clusters, and a fleet file that may have burnt with it. And no backup was read until it was needed.

**Restoring all.** The store has each cluster's record, and so its size and priority. `restore --all` applies those, which makes [inherited records](a-new-fleet-on-a-lost-ones-store.md), and restores each by the usual override.
The loop is in the command, and the state is in the ledger, so a second run takes what is left.

A single restore of an inherited cluster needs `--confirm-stopped`. This command has no use but a lost fleet, so it stands for that word itself. Fleets may share a store, though, and there it would clone a live one.
So it watches the most recently written clusters for 10 s, and refuses if one moves. An idle fleet passes that check.

| not built | why |
| --- | --- |
| One download for each, by replaying in the new source's own rewrite. It would move a third of the bytes | A bad segment would then be found after the record had taken its new UID, from which no restore in place leads back to the old one's backups |
| Clients that keep their certificates | Those name the UID. Keeping it lets two fleets write one folder if the person's word is false. Members would have to accept a predecessor's UID, and `init` an old authority |

**Trials.** What should a restored copy be compared with?

| option | against |
| --- | --- |
| Its own checksums | They pass a snapshot of the wrong data, and a replay that applies an entry differently |
| etcd's hash of the keys | It differs as soon as one side has compacted further |
| The next snapshot | Twice the download, and it is a day late for a large database |
| **The leader's rows**, as for an old volume | Writes that the leader has compacted away are not compared |

The last was there already, and allows for compaction. A failure is an object in the store, so that all operators show it and a restart keeps it, with no new field in the ledger's records.
Any failure of the restore itself counts, also one of the agent's disk: a real restore would have failed there too.

**Tests.** `acceptance` `TestOneCommandRestoresALostSite`, `TestAFleetFindsByItselfABackupThatCannotBeRestored` and `TestATrialComparesARestoreWithTheRunningCluster`.
