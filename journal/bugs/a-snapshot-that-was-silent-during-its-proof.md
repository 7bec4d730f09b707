# A snapshot that was silent during its proof

**Found by** a tester who read the code.

**How it showed.** In a build whose proof was delayed by 8 s, a follower that needed a snapshot had not caught up after a minute. We did not
show it with the unchanged program. It takes a proof that ends over 5 s after the copy, as random reads of a large, cold file might.

**Cause.** A leader proves its database while it sends it, and held back the last page until the proof had ended. The receiver drops a
connection after 5 s of silence. Each new try began the proof again.

**Fix.** While it waits for the proof, the sender passes on the last page at a byte a second. It keeps the last byte, so an unproved
snapshot is still never complete. The receiver and the format are unchanged, so members of the last release gain from it too. A receiver that has gone now
also ends the proof. With the same delay the follower catches up, and the whole test takes 11 s.

A longer time-out at the receiver would only have moved the limit, and kept the file of a dead sender for longer.

**Cost.** A page lasts for 68 minutes. A proof that hangs after the whole file has been read keeps its receiver waiting for that long.

**Tests.** `TestASnapshotIsNotSilentWhileItsProofLasts` fails without the fix. `TestNoProofIsSoSlowThatTheLastByteLeavesBeforeIt`.
