# The loser of a takeover stopped the winner

**Found by** running `TestOnTwoZonesTheStoreHasWhatASurvivorMissed`, which failed now and then, with the race detector on two crowded cores. A write waited out its 15 s behind one takeover after another. 48 runs with more room showed nothing.

**Cause.** Two starved replicas lost their leader, and both began a takeover. The slower one had heard of the winner by the end of its survey. It chose a generation above the winner's, sealed the holders, and only then saw that its own replica was out. The winner had to take over again.

**Fix.** A survivor seals nothing if it is out, or has heard of a later generation during its survey.

**Test.** `TestASurvivorThatHasLostToARivalSealsNothing`.
