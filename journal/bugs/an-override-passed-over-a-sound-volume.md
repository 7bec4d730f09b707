# An override passed over a sound volume

**Found by** the seeds, once in 17,000: a second override opened though a majority was back. That seed was not kept. A blow that aims at a second override gave the same breach once in 3,000, on the same build.

**Cause.** One request for a volume's testimony was lost. Such a request was never sent again, since a thorough reading is slow, and it held its step for 30 s. The planner passes over a volume that has not testified in 10 s.

**Wrong guess.** We looked for it in what the second decision remembers of the first. A second override only makes it likelier, since every volume must testify again.

**Fix.** The request is repeated like any other of a recovery. The agent already shares one long reading among those who ask. The first fix repeated only urgent steps, and the same blow soon showed that those of an override from a backup are not urgent. Now the class does not matter.

**Test.** `TestALostRequestForThoroughTestimonyIsSentAgain`.
