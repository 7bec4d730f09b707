# A rescued replica rejoins slowly

This bug is open, and its cause is not known.

**Found by** CI, with the race detector.

**How it shows.** In `TestARescueOfTheDisksThatATakeoverLeftBehindLosesNothing`, the replica that rejoined gave no answer in 15 s. Of 24 runs side by side, 23 took under 5 s and one took 17 s, so it is not only the load. Whether CI's run would have ended too is not known.

**Test.** One such time-out is an expected failure. The next read must still succeed, and have the write.
