# What we assume of etcd, bbolt, gRPC, the file system and S3

**Problem.** Several safety rules rest on how etcd behaves inside, which no API promises, and a test can
pass by timing. So the riskiest assumptions were read against the source of etcd 3.7.4, raft 3.7.0, bbolt 1.5.0,
gRPC 1.84.0 and gocloud.dev 0.51.0. Repeat this at each upgrade.

## Those that hold

| we assume | the source | test |
| --- | --- | --- |
| A committed entry at or below Raft's `Applied` is synced, so it can be a floor | `Applied` moves only in `RawNode.Advance`. etcd's loop (`etcdserver/raft.go`) calls that after `WAL.Save`, which syncs whenever it has entries. etcd's own applied index would not do: the batch goes to the applier before `Save` | `TestAFloorIsNeverAboveTheLog` |
| Committing the database every 3 s loses nothing | etcd commits it before it marks a snapshot on disk, sends one to a peer or opens one for a backup, and at once after a delete. The log always reaches back to the database | `TestAJoinerIsSentASnapshotAndHashesTheSame` |
| A restart gets the membership back | `buildConfStateFromV3store` starts from the database, and committed changes after it are replayed. A removal is a delete, which etcd would commit at once. `lateRemovals` leaves it to the next commit | `TestAVoterMovesAsItselfAndTakesTheLead` covers a restart, but no kill inside the 3 s |
| A leader can be made to step down before its heir campaigns | A reply from a later term makes it a follower that has not voted. `MsgTimeoutNow` starts an election at once on a follower, and a candidate ignores it | none: the hand-over [no longer steps down first](no-clock-decides-a-read.md) |
| A running server can take another member ID | It is read afresh from `EtcdServer.memberID`, `RaftCluster.localID` and `Transport.ID`. Only the gRPC services, and the prefix of request IDs, keep a copy | `TestARenumberedServerOutlivesTheRemovalOfItsOldID` |
| A forged heartbeat reply confirms no read | With no context, `stepLeader` returns before it counts the reply | none |
| Every expiry passes through our lessor | `run` takes `ExpiredLeasesC` from the field after `Start`, and `Promote` and `Demote` go through the field too. The store and the applier keep the inner lessor, and need none of the three | `TestTheServerUsesWhatIsPutInItsSlots`, and the tests of tenant leases |
| A read transaction keeps its pages with no hold on the mapping, and can end after its database is closed | The free list has its ID until `DB.removeTx`, which allows for a closed database. `defrag` writes to the old file only by an ordinary commit | `TestASnapshotOutlivesCommitsAndDefragmentations` |
| A watch's reply has the first revision that is read after it begins, and a filter has seen all up to that | `recvLoop` (`v3rpc/watch.go`) calls `Rev` next. `watchableStoreTxnWrite.End` notifies before the revision moves | `TestAWatchFromNowBeginsJustAfterTheRevisionOfItsReply` |
| etcd's Go client sends a write again only after two exact messages | `client/v3/retry.go` compares the text | the gate's tests |
| A failed upload is never offered | `Bucket.Upload` closes its writer even after a read error, so a short object may remain. It has no record, and not the size in its key | `TestWhatAFailedUploadLeftIsPrunedOnceItIsOld` |
| A database can be read with no lock, if its meta page is the same afterwards | bbolt releases the pages that a commit freed only when the next write begins (`ReleasePendingPages`), so the second commit is the first that can overwrite them | `TestARunningMemberIsReadAndFollowedUnderLoad` |
| The newer valid meta page is the state, and the file reaches its last page | `DB.meta` chooses the same way; `grow` extends and syncs the file before a commit uses it | `TestDamageIsFoundAndATearIsNot` |
| A snapshot is whole pages and then 32 bytes | `Tx.WriteTo` writes exactly `Tx.Size`, and etcd commits its batch first | the backup tests |
| A running etcd holds `flock` on its database | bbolt takes it in `Open`. A defragmentation lets go of it for a moment, so the log's lock is checked too | `rescue`'s tests of directories in use |
| A reattached volume in the simulation is cold | `FADV_DONTNEED` skips dirty pages, so each file is written out first | `TestAReattachedVolumeIsCold` |
| Request and lease IDs are unique among members | etcd prefixes them with the low 16 bits of the member ID, which here are a serial number | none |
| The gate runs before etcd's own interceptors | gRPC puts `UnaryInterceptor` ahead of `ChainUnaryInterceptor`, which is all that etcd uses | the gate's tests |
| gRPC leaves a connection alone after `ErrConnDispatched` | It doesn't close it. It does clear its deadline, but net/http sets its own | `TestAnHTTPRequestIsBoundedInTimeAndSize` |
| A read-only transaction holds only ranges | `IsTxnReadonly` is false for a nested one, which the gate then treats as a write | none |
| A leader keeps its log during a long copy | It skips compaction while a snapshot is in flight, and for 30 s after | none on real processes |
| A renewal whose clearing entry is dropped is not answered | etcd's checkpointer hides the error (`etcdserver/server.go`), but our `Renew` looks again, and `LeaseRenew` (`v3_server.go`) repeats one that gets `ErrNotPrimary` | none drops the entry |
| `Promote` is called once in a term | `applyEntryNormal` calls it for every empty entry on a leader. One that Raft makes of a refused membership change would count too, but `propose` waits until none is refused | none |
| An entry that the applier's guard refuses still counts as applied | `applyEntryNormal` moves the consistent index in a `defer`. `applySnapshot` ends by replacing the applier, so the guard is put back at each entry | `TestALoggedEntryThatWouldEndEtcdChangesNothing` |
| An install calls the lessor, the store and the transport in that order | `applySnapshot`: `Recover`, `Restore`, `RemoveAllPeers` | the tests of `etcdhooks` |
| A follower's acknowledgement follows its save, and a leader's appends don't | `raftNode.start` (`etcdserver/raft.go`). `Advance` follows `Save` for both | the tests of mirrors |
| A write that crosses the quota is applied before its proposer is told | `applyEntryNormal` triggers it only after the alarm's entry | none |
| A leader's count of its own log is synced, so an offer may rest on it | Its acknowledgement to itself is stepped only in `RawNode.Advance` | the seeded simulation, which runs the real library |
| A follower can tell its own Raft of a commit with a heartbeat | `handleHeartbeat` commits with no look at terms, and panics past the end of the log. So it is safe only for an entry that was acknowledged in that same term, which `Tally.Commit` requires | the weakened forms of rule 22 |
| A member of 9e8158b ignores an offer | `node.Step` drops `MsgSnapStatus` from a peer, as a local message | [rolling upgrades under load](a-check-of-offers-and-backlogs.md) |
| A lease's row can be deleted with no commit | etcd reads that bucket only in `initAndRecover`, through the batch. The deletion still counts as pending, so a snapshot's commit includes it | the same check, with kills and power cuts |
| A deletion that waits for a finalizer is a new generation of its object | `markAsDeleting`, in Kubernetes' generic store, raises it | the Kubernetes drill |
| A pod that no budget selects can be evicted, and one whose budget wants every machine can't | `EvictionREST.Create`. It refuses a pod that has two budgets, so our selectors exclude each other | the Kubernetes drill |

Raft's `Applied` is right for floors but says nothing of the commit index on disk: `Save` doesn't sync a
change to that alone. So a member that is killed just after it applies an addition or a promotion may
restart one change behind. Stock etcd has that window for 100 ms, and an idle member here for 3 s. Raft
allows it, and a look counts a membership as proved only after a later entry commits.

## Those that didn't

| we assumed | in fact | outcome |
| --- | --- | --- |
| If every volume is sealed, every member has stopped, so an override needn't wait | A seal on an old copy on another machine stops nobody, and the real disks may still be a serving majority. The planner knew this for the one voter that ends renewals, and not for the short cut. It was found by comparing rule 11's text with the code | Fixed. `TestRule11OnlySealsThatStopAMajoritySpareTheWait` covers it. The seeded simulation had not found it |
| Pruning removes all that a failed upload left | The SDK aborts a multipart upload that fails, but a killed agent can't, and S3 lists no parts as objects | Not fixed. It costs storage and no data; [backups](../../docs/reference/backup-store.md) asks for a lifecycle rule |
| Any Linux file system will do | The manifest needs `RENAME_EXCHANGE` and the lock needs `flock` on a directory. NFS has no `RENAME_EXCHANGE` | The write fails with an error, so nothing counts as sealed. [The agent](../../docs/internals/agent.md) states the need |
| `ForceSnapshot` may be called from any goroutine | It sets a plain `bool` that the applier reads and clears | [Fixed](../bugs/hang-15-a-race-in-forcing-a-snapshot.md) |
| What a member reads from its log at boot is on the disk | A process killed between a write and its sync leaves entries in the page cache. etcd syncs nothing at boot, and a follower acknowledges an entry that it has already without writing. So that entry could count toward a commit, and a power cut before the member's next write would drop it, below any floor. bbolt has the same gap with its newest meta page | Fixed for members and the ledger: `etcddir.Flush` before each start. `TestWhatAKilledMemberOnlyWroteIsSyncedBeforeItRunsAgain` finds the dirty pages without it. The loss itself was reasoned, not staged |
| After an override, a client with an old login token is told to log in again | A token ends in the index before its entry's, and etcd waits until it has applied that far. With one from the lost entries, every call timed out until the new log caught up | Fixed: the member voids a token that is ahead of a linearizable read. That read also ends a race in stock etcd, where a member one entry behind refuses a new token (33 of 160 runs on two cores, then none). `TestATokenFromEntriesThatWereLostIsRefusedAndNotWaitedFor` |
| A Raft stream that is silent for 5 s is dialled again | etcd sets that time-out on a dialler that `net/http` does not use, so an outage outlasted its partition | [Fixed](after-a-partition.md) at the writing end, for members and the ledger. `BenchmarkPartition` |
| Every row of the key bucket is a key | `etcdutl snapshot restore --bump-revision` writes an empty row. A scrub called every copy of such an imported database damaged, and a salvage stopped at it | Fixed. `TestARestoreWithABumpedRevisionIsSound` |
| A listing that fails is an error | gocloud's file driver skips what it can't read, so a broken mount had "no backups" | Fixed: directories are listed directly. `TestADirectoryThatCannotBeReadIsNotEmpty`. An empty mount point still looks like an empty store |
| A store that can't be listed may be treated as empty | `plan` then showed "backup: none", and a person could accept an older survivor's loss for nothing | Fixed: the plan says so. The override is still allowed, since the store may have died with the zone. `TestAPlanSaysWhenTheBackupStoreCannotBeListed` |
| The agent may read all of a volume | ext4's `lost+found` is root's. Ending an interrupted rewrite synced every directory, so an agent without root could never have done it | Fixed: only the two that the swap changes. `TestAnInterruptedRewriteIsEndedBesideADirectoryThatCannotBeRead` |
| `renameio.WriteFile` is durable | It syncs the file and not its name. Four callers knew; keys, certificates and the authority could be undone by a power cut | Fixed, in one place: `durable.WriteFile`. No test cuts the power |
| A ledger manifest that is unchanged in memory is on the disk | After a failed write, the second try at the same seal reported success | Fixed. `TestASealThatCouldNotBeWrittenIsNotDoneAtTheSecondTry` |
| A disk that a ledger rescue can read, it can seal | One that is full or mounted read-only left the earlier ones sealed with no successor, and then only a rebuild could go on | Fixed: every manifest is first written back with no seal. `TestARescueThatCannotSealOneDiskCanBeRunAgain`. After a kill it [can be run again](ledger-old-disks.md#a-rescue-that-is-killed) |
| A sync that failed will fail again | Linux reports the error once, and keeps the pages in its cache as if written. etcd exits, and is restarted on a log that only seems whole | Fixed: before a start, `etcddir.Flush` writes the end of the log again and syncs it |
| A lease has one checkpoint a minute | `Checkpoint` (`lease/lessor.go`) schedules the next, also for a renewal's clearing entry | [Fixed](../bugs/renewals-multiplied-checkpoints.md) |
| A stored checkpoint is true after an override | Its clearing entry may be lost, and `Promote` starts from it | [Fixed](../bugs/an-override-kept-a-stale-checkpoint.md) |
| Any etcd can run on a database with checkpoints | With `LeaseCheckpoint` off, `Renew` clears none, renews only to it, and answers with the whole TTL | [Fixed](../bugs/a-snapshot-had-checkpoints.md) for snapshots. It still concerns a leader of the first release during an upgrade, which was only read |
| A disruption budget that is spent lets no pod go | `EvictionREST.Create` lets an unready pod go if the others meet the budget. A running machine is unready until its clusters are whole, so a drain could take a voter that one of them needed | Fixed, but for a pod that is out of date, which a rollback must replace. `TestAMachineThatRunsIsHeldBeforeItIsReadyUnlessItIsToBeReplaced` |
| A new Kubernetes object always comes as a creation | After a relist, client-go 0.37 reports a deletion and a creation as one update, and controller-runtime's `GenerationChangedPredicate` ignores the UID. The new object's adoption was then never ordered | Fixed. `TestANamesakeIsANewSpecEvenAtTheSameGeneration` |

Several of these tests fail a file operation with a path that is too long or a link to itself, since the
tests may run as root, whom no permission stops.
