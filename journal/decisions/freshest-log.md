# Why the source is the freshest log, and not the highest commit index

**Problem.** A recovery must pick one copy and decide how much of it to keep. The commit index looks like the
right measure for both, and `etcd --force-new-cluster` uses it: it drops every entry above the member's own.

But a write is acknowledged when a majority has synced it, and followers learn that afterwards. etcd widens the
gap: a hard state in which only the commit moved is not synced, and stays in the process's buffer until the next
entry (`Save` in `storage/wal/wal.go`). So the newest acknowledged writes are normally in the followers' logs and
above their commit indexes on disk.

## Measured

Three stock 3.7.4 members with default storage flags and 16 writers, all killed at once after 1,000 writes, and the
leader's directory deleted. Both methods start from the same survivor.
`go test ./internal/cli/rescue -run '^$' -bench Loss -benchtime 30x`, on a shared 32-core VM:

| method | trials that lost acknowledged writes | writes lost |
| --- | --- | --- |
| Cut at the commit index (`--force-new-cluster`) | 10 of 30 | 51 |
| Keep and commit the whole log (`rescue`) | 0 of 30 | 0 |

In 3 of the 30, the survivors' logs had different lengths and their commit indexes did not point to the longer one.
Ranking by commit would there have risked the shorter log, even with the tail kept.

| option | verdict |
| --- | --- |
| Highest commit, tail cut | Loses writes, as above |
| Highest commit, tail kept | May pick a log that lacks the last acknowledged batch |
| Longest log | A deposed leader can have the longest, full of entries that were overwritten elsewhere |
| **Highest (term of the last entry, last index) among a majority** | Raft's own election rule: that log holds every committed entry |

Committing the tail makes some writes happen whose clients got no reply. Any new leader may do the same.

## Making the test certain

A loss in one trial of three is no regression test. We expected to need a proxy that holds back commit messages,
and did not. With one follower dead, nothing commits until the other has synced it, so the commit index in that
sync is always lower. The later one stays in the buffer, and `--backend-batch-interval 1h` keeps the database from
recording it. `TestWritesAboveEveryCommitIndexSurviveARescueAndNotAForce` does that on 3.5, 3.6 and 3.7. In one run
the force lost 12, 15 and 15 writes, and the rescue none.

The same buffer means that a member's floor trails by one batch while it is idle. To learn whether a learner durably
holds a given commit, ask for its last synced entry and not for its commit.
