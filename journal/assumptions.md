# What we assume of etcd, bbolt, the file system and S3

**Problem.** Several safety rules rest on how etcd behaves inside, which no API promises, and a test can
pass by timing. So the riskiest assumptions were read against the source of etcd 3.7.4, raft 3.7.0 and
gocloud.dev 0.51.0. Repeat this at each upgrade.

## Those that hold

| we assume | the source | test |
| --- | --- | --- |
| A committed entry at or below Raft's `Applied` is synced, so it can be a floor | `Applied` moves only in `RawNode.Advance`. etcd's loop (`etcdserver/raft.go`) calls that after `WAL.Save`, which syncs whenever it has entries. etcd's own applied index would not do: the batch goes to the applier before `Save` | `TestAFloorIsNeverAboveTheLog` |
| Committing the database every 3 s loses nothing | etcd commits it before it marks a snapshot on disk, sends one to a peer or opens one for a backup, and at once after a delete. The log always reaches back to the database | `TestAJoinerIsSentASnapshotAndHashesTheSame` |
| A restart gets the membership back | `buildConfStateFromV3store` starts from the database, and committed changes after it are replayed. A removal is a delete, so it is committed at once | `TestAVoterMovesAsItselfAndTakesTheLead` covers a restart, but no kill inside the 3 s |
| A leader can be made to step down before its heir campaigns | A reply from a later term makes it a follower that has not voted. `MsgTimeoutNow` starts an election at once on a follower, and a candidate ignores it | `TestALeaderStepsDownBeforeItsHeirIsAsked` |
| A forged heartbeat reply confirms no read | With no context, `stepLeader` returns before it counts the reply | none |
| Every expiry passes through our lessor | `run` takes `ExpiredLeasesC` from the field after `Start`, and `Promote` and `Demote` go through the field too. The store and the applier keep the inner lessor, and need none of the three | `TestEtcdStillHasTheLessorFieldThatWeSet`, and the tests of tenant leases |
| A backup's long read doesn't stall writes by holding up a remap | etcd maps 1.1 times the quota from the start | none |
| etcd's Go client sends a write again only after two exact messages | `client/v3/retry.go` compares the text | the gate's tests |
| A failed upload is never offered | `Bucket.Upload` closes its writer even after a read error, so a short object may remain. It has no record, and not the size in its key | `TestWhatAFailedUploadLeftIsPrunedOnceItIsOld` |

Raft's `Applied` is right for floors but says nothing of the commit index on disk: `Save` doesn't sync a
change to that alone. So a member that is killed just after it applies an addition or a promotion may
restart one change behind. Stock etcd has that window for 100 ms, and an idle member here for 3 s. Raft
allows it, and a look counts a membership as proved only after a later entry commits.

## Those that didn't

| we assumed | in fact | outcome |
| --- | --- | --- |
| If every volume is sealed, every member has stopped, so an override needn't wait | A seal on an old copy on another machine stops nobody, and the real disks may still be a serving majority. The planner knew this for the one voter that ends renewals, and not for the short cut. It was found by comparing rule 11's text with the code | Fixed. `TestRule11OnlySealsThatStopEveryMemberSpareTheWait` fails without the fix. The seeded simulation had not found it |
| Pruning removes all that a failed upload left | The SDK aborts a multipart upload that fails, but a killed agent can't, and S3 lists no parts as objects | Not fixed. It costs storage and no data; [backups](../docs/backups.md) asks for a lifecycle rule |
| Any Linux file system will do | The manifest needs `RENAME_EXCHANGE` and the lock needs `flock` on a directory. NFS has no `RENAME_EXCHANGE` | The write fails with an error, so nothing counts as sealed. [The agent](../docs/agent.md) states the need |
| `ForceSnapshot` may be called from any goroutine | It sets a plain `bool` that the applier reads and clears | Left. A lost request delays one snapshot mark by 32 MB of log |

bbolt's page format and gRPC's transport were not read again for this. Tests on files that real etcd
wrote, and with real clients, stand in for that.
