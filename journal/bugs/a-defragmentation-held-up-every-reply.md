# A defragmentation held up every reply

**Found by** the design of [the match before each reply](a-wrong-copy-answered-until-it-was-compared.md), which left it as a cost. Release ddde32ba did not have it.

**How it showed.** With one voter of three down and another being defragmented, replies that followed a write waited, and failed after 7 s. Two voters that were defragmented at once did the same to the third.

**Cause.** A reply needs another voter's mark, and etcd applies nothing while it copies its database.

**Fix.** A member makes the copy itself, between writes (`sums/defragment.go`). Key rows only come at the end, or go in a compaction, so the copy follows both. One commit then adds the last rows and the small buckets, and renames the file. The copy is used only if each bucket adds up to the digest. It gives way to a snapshot from the leader, which wants the same path.

| not chosen | why |
| --- | --- |
| Begin only while the others can answer alone | A voter can die afterwards, and a full cluster that lacks one would stay full |
| Give up the copy when a voter dies | etcd's can't be stopped. Our own needs all of this fix but the list of deletions |
| Answer without a match meanwhile | A wrong copy would answer again |

**Cost.** Writes go to both files while the copy is made. They still wait for that one commit, which has three more syncs. etcd's metrics of defragmentations no longer move. A defragmentation that meets a snapshot fails, and can be repeated.

**Tests.** `TestWritesAreAnsweredWhileOneVoterIsDownAndAnotherDefragments` failed without the fix. In `sums` there are `TestADefragmentationFollowsWhatIsWrittenMeanwhile`, `TestADefragmentationLeavesTheFileToASnapshot` and `TestADefragmentedCopyThatDoesNotAddUpIsNotUsed`.
One test required a defragmentation to copy a rotten row, and the next read to find it. The defragmentation itself now finds it, and the test requires that.
