# A salvage could not end its incident

**Found by** a fault test, before any release had the bug.

**How it showed.** `salvage` printed the writes that a recovery had missed, and the incident stayed.

**Cause.** An order that names no event had begun to be refused, and this one named none. Its failure is only logged.

**Fix.** It names its event.

**Test.** `disks` `TestAKeeperThatReturnsTooLateRaisesAnIncidentAndGivesUpItsWrite`.

That test then failed once more, because `status` lacked the incident that the record had. `status` is one operator's view, with its age, and waits for no read of the ledger. The test now asks until it shows the incident, within the same limit as its other waits.
