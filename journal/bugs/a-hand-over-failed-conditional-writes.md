# A hand-over failed conditional writes

**Found by** a model tester who tried to break [the fix for a flipped transaction](an-override-flipped-an-answered-transaction.md). No release has this bug.

**How it showed.** In five planned stops of the leader's machine, 36 compare-and-swaps whose comparison was false were told that their outcome was unknown.

**Cause.** That fix took any proposal that had been sent for one that might be logged. A leader that hands over logs none of those that reach it meanwhile.

**Fix.** A former leader looks whether the last entry that it sent or saved was committed. If so its term lost nothing, and it tells the others (`member/wholeterms.go`). A second proposal from such a term is answered whatever its result. That covers an ordinary election too, if the old leader lives and had no tail.

**Not chosen.** Trusting any election that a hand-over began is unsound: a leader may give the hand-over up, and log more, before its heir campaigns.

**Cost.** A result that may be withheld first waits up to 1 s for that word.

**What remains.** A leader of ddde32ba sends none, so its hand-over can still fail such a transaction at an upgraded follower.

**Tests.** `TestALeaderVouchesOnlyForATermThatLostNoEntry`, `TestASecondProposalIsAnsweredIfItsFirstTermLostNoEntry`.
