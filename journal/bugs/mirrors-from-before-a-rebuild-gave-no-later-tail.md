# Mirrors from before a rebuild of the ledger gave no later tail

**Found by** a model tester of the rebuild of the ledger, 3 times of 3.

**How it showed.** One voter lagged by 7,000 writes. The ledger was rebuilt, a second voter was lost, and a generation opened on the third and a new mirror. That volume was lost before a learner had a copy.
The cluster was blocked: "no database in reach can be brought up to it". An old mirror had had the entries between, and its keeper was up. `salvage` printed nothing.

**Cause.** A rebuild records mirrors as attaching. A decision struck those off unless they gave its tail, and their keepers deleted them. One that stayed was never read again once the next generation had opened,
since only mirrors in force were asked, joined into a tail or salvaged. Rule 14 needs no such trust in a part of a tail: logs are joined at entries of equal term and index.

**Fix.** They stay until the cluster is whole, as mirrors in force do, whether or not their keepers had answered. A later recovery seals and reads them, and may join them into a tail. They are still no evidence.
With no base left, `salvage` reads them too. It costs their keepers' space for that long. No certificate on record has such a mirror in its case, so the number of the rules stays.

**Tests.** `plan` `TestAMirrorFromBeforeARebuildOfTheLedgerIsPartOfALaterTail` and `admin` `TestWithNoBaseASalvageReadsTheMirrorsFromBeforeARebuildOfTheLedger` fail without the fix.
`TestAMirrorFromBeforeARebuildGivesNoTailUnlessItIsSealedAndTheOneOnRecord` bounds it. `TestTheWaitForAKeeperAfterARebuildEnds` had required that a mirror which gives no tail is struck off, which was the bug.
It now requires that the mirror gives no tail, and stays as attaching.
