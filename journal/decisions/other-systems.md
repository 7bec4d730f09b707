# What other systems do after losing a quorum

Read from their sources.

| system and place | picks | tail above the commit index | needs a majority | started by |
| --- | --- | --- | --- | --- |
| etcd 3.7, `bootstrapWALFromSnapshot` with `--force-new-cluster` | whichever directory a person names | dropped, after raising the commit to the applied index | no | a person |
| hashicorp/raft, `RecoverCluster` | whichever server a person names | committed, with a warning that this is unsafe | no | a person |
| TiKV's PD, `unsafe_recovery_controller.go` | the highest hard-state term, then last or applied index, then commit | counts toward the choice | no | a person |
| CockroachDB, `rankReplicasBySurvivability` | a voter, then the highest index, then the leaseholder | not used for the choice | no | a person |
| Vitess, `haveRevoked` in `reparentutil` | (not read) | (not read) | it must reach and stop enough tablets that no primary could get a write acknowledged | (not read) |

**What we took.**

- From Vitess, the order: make the old configuration unable to acknowledge first, and choose afterwards.
  It is the only one of these whose result is safe by construction, and the reason why ours can run with
  no person. It needs live servers; we get the same from disks, by sealing them.
- From TiKV, ranking by the end of the log. We rank by the term of the last *entry*, not the hard
  state's: a member's term rises when it hears of an election, which says nothing about its log.
- From hashicorp/raft, committing the whole tail. Its warning is about doing so without a majority. With
  one, the extra entries are writes whose clients got no answer, and either outcome is correct for those.

**What we left.** CockroachDB prefers voters. Here a learner's log can be the source: a promotion may
have been committed without that member knowing of it.
