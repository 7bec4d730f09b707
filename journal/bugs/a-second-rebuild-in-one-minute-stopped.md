# A second rebuild in one minute stopped

**Found by** a tester of the operator's tools, with a fuzzer.

**How it showed.** Every operator's disk was lost and the ledger rebuilt, twice in one minute. The second rebuild exited 0, and its ledger then stopped as an old copy.

**Cause.** With no disk left, the new generation came from the clock's minute alone, and its revisions from the generation. Both ledgers began at the same revision, so the
machines' floors of the first counted against the second. A clock that had gone back would do the same.

**Fix.** A rebuild first reads the floors of the machines and of the store, and begins above them. It takes two machines' word, as the check that stops a ledger does.

**What lost.** Waiting for the next minute mends only one case, and slows every rebuild. Generations have too few bits to count seconds.

**Cost.** Up to 3 s more for a rebuild, if the store or a machine hangs. A floor that is out of reach then can still stop the new ledger, which asks for another rebuild and loses nothing.

**Test.** `TestARebuildWithNoDiskBeginsAboveTheMachinesFloors`.
