# A lone voter's mirrors skipped a late archive

**Found by** a model tester of suspected losses. One form was a known issue.

**How it showed.** Uploads failed for half a minute, the majority's zone was destroyed, and then the lone voter and one keeper were. The cluster was blocked, and no copy had the 200 writes since the archive's end.

**Cause.** There were four. An agent stopped reporting the end once it was late. The planner gave up on an end over 10,000 entries back, or before what Raft's log offered. It sent the backlog to one mirror only, and counted on the old one by where that had once begun. And a learner's floor moved a new mirror's start forward.

**Fix.** Both mirrors begin at the archive's end, or at the log's start if that is unknown. The member reads what Raft no longer offers from its files, in pieces (`mirrored/recall.go`). A generation does not open while its second mirror is taking a long backlog.

**Wrong guess.** Having Raft's log offer the held entries is not enough: etcd's own compaction and any restart take them away again, and the backlog went in one save.

**Cost.** A recovery sends the backlog twice, and after a long outage of the store it takes seconds. Over 512 MiB is not sent, since a lone voter whose mirror is full takes no writes.

**Tests.** `plan` `TestBothOfALoneVotersMirrorsReachBackToTheArchive` and `TestAGenerationWaitsForTheMirrorThatIsTakingItsBacklog`; `mirrored` `TestAMirrorReachesBackToEntriesThatOnlyTheFilesHave`; `agent` `TestALateArchiveStillSaysWhereItEnds`.
