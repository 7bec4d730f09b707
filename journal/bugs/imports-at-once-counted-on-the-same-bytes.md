# Imports at once counted on the same bytes

**Found by** a model tester, and kept as an expected failure.

**How it showed.** Two clusters with seeds were both accepted, though the machines had the bytes for one. The other waited for room.

**Cause.** A machine's room counts a member only once it is on record and its cluster has reported a size. Claims count only volumes.

**Fix.** A call that brings a seed waits until the earlier claims are on record, and then counts the members that seeded clusters still lack. It leaves out a cluster that does not fit, so one that is stuck has no other refused. Other calls are checked as before.

**Test.** `admin` `TestApplyCountsTheBytesOfAClusterThatIsNotPlacedYet` and `TestImportsAtOnceShareTheBytesThatAreLeft`.

**Cost.** Such calls go on record one at a time, and wait up to a minute for the claim of an operator that has died. While a first member fetches its seed, those bytes count twice.

**What remains.** Calls at once that only grow clusters still count on the same bytes. A record does not tell a cluster that grows from one that has lost a member, and to count those would refuse calls all through a recovery.
