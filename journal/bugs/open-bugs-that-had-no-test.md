# Open bugs that had no test

**Found by** a model that read the known issues against the tests. A model fixer weighed a small fix for each, and gave each an expected failure instead.

| what goes wrong | why no small fix was taken | test |
| --- | --- | --- |
| A repeated `adopt start` takes an etcd that it can't ask for fenced | The old members exit at a cutover, so silence is what each true repeat meets. To refuse whatever speaks TLS there would refuse every repeat behind a proxy | `adopter` `TestAnEtcdThatCannotBeAskedIsNotTakenForFenced` |
| A relayed stream ends once its token is void and any user has changed | The relay can't learn whose a void token was, and so whose rights to look up | `oldetcd` `TestARelayedStreamOutlivesItsTokenThoughAnotherUserChanges` |
| A gateway with no store does not find operators that all moved | Only members are in its reach, and they would have to pass the addresses on | `cli` `TestAGatewayThatCannotReadTheStoreFindsOperatorsThatAllMoved` |
| A drain waits for a local volume with another cluster's data | An upload would put one tenant's values in another's folder, where its erasure misses them | `acceptance` `TestADrainMovesAKeptVolumeWithAnotherClustersData` |
| The last revisions that a restore gave up can't be restored to singly | The archive could be filled from the sealed volumes, but a segment names its revision, which nobody knows for entries that were never applied | `acceptance` `TestEachRevisionThatARestoreGaveUpCanBeRestored` |
| A slow member stops a roll on Kubernetes | A release that makes members slow looks the same, and must not roll on | `kubernetes` `TestAMemberOnASlowDiskStopsNoRoll` |
| A recovery on a moved volume waits 25 s for a dead keeper | [A dead keeper looks like a late one](a-late-keepers-mirror-was-released-unread.md), whose mirror may have writes | `plan` `TestARecoveryOnAMovedVolumeWaitsForNoDeadKeeper` |
| A gateway that crashes refuses connections | A second process would have to hold each port all the time | `acceptance` `TestAGatewaysPortsOutliveItsCrash` |
| A member that is starved for a second loses its clients | A dead one looks the same, and its clients would wait longer | `gateway` `TestAMemberThatIsStarvedForASecondKeepsItsClients` |
| A joiner is not filled by a source of ddde32ba | [It would be code only for older programs](a-copys-new-format-kept-its-old-name.md) | `member` `TestAJoinerAsksASourceOfTheLastReleaseForItsCopy` |

The restore's test may miss its bug, since a write must land between the last segment and the seal. Holding the archive back failed the restore itself, which lists it. The others must show theirs.

**A test that could skip itself.** `TestTheLastWritesInALoneMirrorAreArchived` skipped if its mirror was not in force at the end, as it would have if the product had wrongly released it. It now makes sure before the fault that one mirror has all that the store lacks, and then always requires the restore. A second case has a stall release that mirror first.
