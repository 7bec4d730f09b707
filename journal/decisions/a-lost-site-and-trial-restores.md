# A lost site, and backups that are known to work

**Problem.** A lost site took one `restore` for each of 4,000 clusters, and a fleet file that may have burnt with it. And no backup was read until it was needed.

**Restoring all.** The store has each cluster's record, and so its size and priority. `restore --all` applies those, which makes [inherited records](a-new-fleet-on-a-lost-ones-store.md), and restores each by the usual override.
The loop is in the command, and the state is in the ledger, so a second run takes what is left.

A single restore of an inherited cluster needs `--confirm-stopped`. This command has no use but a lost fleet, so it stands for that word itself. Fleets may share a store, though, and there it would clone a live one.
So it watches the most recently written clusters for 10 s, and refuses if one moves. An idle fleet passes that check.

**One download.** A machine replays a database and stores the result, and the new cluster's first member used to download that again.

| option | verdict |
| --- | --- |
| Replay in that member's own rewrite, which would move a third of the bytes | A bad segment would be found after the record had taken its new UID, from which no restore in place leads back to the old one's backups |
| **Place that member on the machine that replayed, which keeps the result for it** | It moves two thirds of the bytes. If the machine has no room by then, or dies, the member downloads as before |

**Clients keep their certificates.** Those name the cluster's UID, and their holders trust only the old authority.

| option | verdict |
| --- | --- |
| Found the new fleet with the old authority, and keep the UIDs | A fleet is named after its authority, so it would be the same fleet with a lost ledger. The lost site's machines could call it, and two fleets would write one folder if the person's word is false |
| **Have the old authority sign the new one, and let members accept their predecessor's clients** | The old key is used once, by the command. Only the client port trusts it, for one identity and for 90 days. All that a member needs comes in its own certificate's chain, so no agent call changes |

That would have let revoked clients back in, since only the ledger and the machines knew of them. The store now has an object for each revoked key.

**Trials.** What should a restored copy be compared with?

| option | against |
| --- | --- |
| Its own checksums | They pass a snapshot of the wrong data, and a replay that applies an entry differently |
| etcd's hash of the keys | It differs as soon as one side has compacted further |
| The next snapshot | Twice the download, and it is a day late for a large database |
| **The leader's rows**, as for an old volume | Writes that the leader has compacted away are not compared |

The last was there already, and allows for compaction. A failure is an object in the store, so that all operators show it and a restart keeps it, with no new field in the ledger's records.
Any failure of the restore itself counts, also one of the agent's disk: a real restore would have failed there too.

**Tests.** `acceptance` `TestOneCommandRestoresALostSite`, `TestClientsKeepTheirCertificatesWhenPlainHostsRestoreALostSite`, `TestAFleetFindsByItselfABackupThatCannotBeRestored` and `TestATrialComparesARestoreWithTheRunningCluster`.
