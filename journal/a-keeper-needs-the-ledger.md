# With no ledger, a keeper's restart stalls its members until the ledger is back

**Found by** a model tester of the core. **Open.**

**How it showed.** With `mirror: all` and two of three operators down, two keepers' agents were restarted with whole disks. The cluster took no write until an operator
returned. The promises said that it stalls only until the keeper is back.

**Cause.** A keeper answers nothing until it has read the ledger since its start (rule 12).

**Why it is not fixed.** We looked at letting a keeper trust its own files. But a keeper whose disk went back to before a seal has the same files as one that was never
sealed, and its member, which may only have been cut off, can't know of the seal either. Together they would revive a closed generation's majority, and two generations would
take writes. The wardens' list can't stand in: it names only generations that an override gave up, and not those that a recovery closed. Adding those would put a round of
the wardens into every recovery. The promise now says what happens.

**Test.** `keeper` `TestAKeeperThatRestartsWithNoLedgerTakesItsMemberBack`, an expected failure.

**A second attempt.** We looked at letting the keeper answer once every voter has shown that it is not sealed, as for a lease. But under `mirror: all` the sealed mirrors alone are
a majority, and the archive is a base. So a generation can be closed and replaced while all its voters run behind a partition. Keepers whose disks went back would then revive it.

**A third attempt, built and dropped.** The keeper left the ledger's word in its host's memory, which outlives the agent and does not go back with the disk, and a seal
erased it first. That passes the test above, though not after a reboot. But a machine's directory may be moved to another host. A seal there can't erase the first host's
word, and an agent that starts again on the copy that was left would answer for a sealed mirror. Today it refuses:
`TestAKeeperOnTheCopyThatAMoveLeftAnswersNobodyWithNoLedger` holds any later attempt to that. A word that expires would rest the seal on a clock, and make every
keeper that lacks it wait before it testifies.

**Why no witness inside the cluster will do.** With an odd number of voters, the cluster stalls only if a majority are down or wait for such keepers. Now take a second history, in which
those same volumes and mirrors were sealed, a generation began from them, and the keepers' disks then went back. Every running member and restarted keeper sees the same in both.
Only whoever recorded the close can tell them apart, and that is the ledger.
