# The window in the ledger's floor

**Found by** the seeded simulation, and admitted in [the floor's own entry](../decisions/the-ledgers-floor.md).

**How it showed.** A mirror was released and its member went on without it. 55 ms later every replica was put back from a copy without the release. No machine had heard, so the old ledger
counted the stale mirror, and a write was lost.

**Cause.** The floor rose every quarter of a second, and decisions were acted on at once.

**Fix.** A new generation, an opening and a release now wake the raising of the floor. The writer, `Get` and each operator's cache show such a record only when two holders have it. Holding back only
the writer would not do: leases are granted from the cache, and a worker whose write timed out takes the record from there.

**Cost.** A linearizable read and one synced call to the two quickest holders, for each such decision. Decisions that come together share them. An operator that reaches fewer than two holders waits up to two seconds.

**What remained,** until [places](../decisions/places.md) were counted. If fewer than two answer, the decision goes ahead, since the holders on record may all be gone for good and recovery must not end with them. Machines that remember may also be out of reach when the
copy starts. No wait can mend that: a ledger that hears from nobody can't tell a copy from itself. Writing an intent first was weighed too, and fails because a copy with the intent alone looks just like a crash.
The simulation still raises the floor late, so it is harsher than the product.

**Tests.** `TestNobodyLearnsOfADecisionBeforeTwoMachinesDo`. `TestAnOldCopyIsNoticedThoughNoMachineHeardOfWhatItLacks` is an expected failure.
