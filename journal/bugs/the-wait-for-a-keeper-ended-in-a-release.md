# The wait for a keeper ended in a release

**Found by** a model tester of [the wait](a-late-keepers-mirror-was-released-unread.md).

**How it showed.** After a power cut one voter had undone five writes, and its keeper stayed away. The other two ran, but could not reach each other for 34 s. At 30 s the mirror was released
unread, and the two voters that lacked the writes elected. They were lost in 2 of 4 runs, though the old leader's volume and mirror had them and were in reach.

**Cause.** After 25 s the planner left out only the voter that waited. The others were still a majority, so it gave them the 10 s of an election, and the release came first.

**Fix.** After 25 s with no quorum the cluster is recovered, whether or not the others are a majority. It still waits for voters that may be committing out of the operator's sight.

**Not chosen.** To time the others' election from the start. That timer does not run while one of them boots, so a slow boot would have lost the same writes.

**Test.** `plan` `TestTheWaitForAKeeperEndsInARecoveryThoughTheOthersRun`.

**Cost.** A cluster whose voters take over 25 s to boot, while one of their keepers is dead, gets a new generation.
