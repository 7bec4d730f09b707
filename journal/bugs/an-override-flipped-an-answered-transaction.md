# An override flipped an answered transaction

**Found by** a model tester of suspected losses, who dropped a leader's packets for 0.2 s and then killed it.

**How it showed.** A follower proposed "if there is stock, ship, else refund" again, and its client was told "refund". The majority was lost, and a person overrode from the old leader. The key then said "ship".

**Cause.** The old leader had logged the first proposal, after a put that never committed. An override keeps its source's whole log.

**What can't be had.** The old leader's log is the same in two runs. In one, the follower got the entry, counted its own copy and answered "ship". In the other it got nothing, and answered "refund". So either an override drops a write that may have been acknowledged, or the second run gives no result.

**Fix.** The write is still proposed again. If the second proposal is refused, or passes over a branch that writes, its client is told that the outcome is unknown (`member/twice.go`). A put, a deletion and a compare-and-swap that succeed are answered as before, since their first proposal can only do the same or nothing.

| not chosen | why |
| --- | --- |
| End an override's log at the first transaction past the guarantee | It loses acknowledged writes that the survivor holds, in overrides with no deposed leader too |
| Propose no transaction again | Every compare-and-swap in flight would time out at each election |

**Cost.** Such a transaction gets `Unavailable` if it was on its way to a leader that was lost, [but not at a hand-over](a-hand-over-failed-conditional-writes.md). Stock etcd gives a time-out for every write in that case.

**What remains.** After such an override a write has another revision than its reply named, and may have replaced other values than it read. [A later fix](a-second-proposal-said-too-much.md) covers other calls.

**Test.** `TestASecondProposalIsAnsweredOnlyIfTheFirstCanWriteNothingElse`.
