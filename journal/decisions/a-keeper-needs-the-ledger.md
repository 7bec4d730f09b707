# With no ledger, a keeper's restart stalls its members until the ledger is back

**Found by** a model tester of the core. **A limit,** by the proof at the end.

**How it showed.** With `mirror: all` and two of three operators down, two keepers' agents were restarted with whole disks. The cluster took no write until an operator
returned. The promises said that it stalls only until the keeper is back.

**Cause.** A keeper answers nothing until it has read the ledger since its start (rule 12).

**Why it is not fixed.** We looked at letting a keeper trust its own files. But a keeper whose disk went back to before a seal has the same files as one that was never
sealed, and its member, which may only have been cut off, can't know of the seal either. Together they would revive a closed generation's majority, and two generations would
take writes. The wardens' list can't stand in: it names only generations that an override gave up, and not those that a recovery closed. Adding those would put a round of
the wardens into every recovery. The promise now says what happens.

**Test.** `keeper` `TestAKeeperThatRestartsWithNoLedgerAnswersNobody`.

**A second attempt.** We looked at letting the keeper answer once every voter has shown that it is not sealed, as for a lease. But under `mirror: all` the sealed mirrors alone are
a majority, and the archive is a base. So a generation can be closed and replaced while all its voters run behind a partition. Keepers whose disks went back would then revive it.

**A third attempt, built and dropped.** The keeper left the ledger's word in its host's memory, which outlives the agent and does not go back with the disk, and a seal
erased it first. That passes the test above, though not after a reboot. But a machine's directory may be moved to another host. A seal there can't erase the first host's
word, and an agent that starts again on the copy that was left would answer for a sealed mirror. Today it refuses:
`TestAKeeperOnTheCopyThatAMoveLeftAnswersNobodyWithNoLedger` holds any later attempt to that. A word that expires would rest the seal on a clock, and make every
keeper that lacks it wait before it testifies.

## The proof

The claim is that no system whose keepers' disks may go back can let a restarted keeper answer while the record of closed generations is out of reach. Take a cluster of three, with A and B mirrored, and two histories.

1. The ledger loses its quorum, and the keepers of A and B restart with sound disks. Nothing else happens.
2. A and B are cut off with their volumes, and run on. Their mirrors are sealed, and a new generation begins from those and takes writes. It is then cut off in its turn, and the ledger loses its quorum.
   The keepers restart on disks that have gone back to before the seals, and A and B can reach them again.

In the first, let C be away too. A, B and both keepers then have the same disks, the same memory and the same messages in both histories, so they do the same in both. If the keepers answer, A and B are a majority that acknowledges writes.
In the second history those are lost, and reads miss the new generation's. So they must not answer in the first.

To hear from C as well does not help: under `mirror: all` the sealed mirrors alone are a majority and the archive is a base, so all three voters may have run on behind the partition. Nor does a clock, since the second history fits into any wait.
Only whoever recorded the close can tell the two apart, and that is the ledger. [Its places](places.md) hold a floor and no records, so they can't stand in. The stall costs time and never an answer, and a ledger that recovers itself will shorten it.
