# A rebuild returned before its ledger ran

**Found by** a model tester of the commands.

**How it showed.** `list` failed for under a second after `ledger rebuild` had returned.

**Cause.** The call returned once the new ledger was on disk. Its replica had yet to start, and no operator had a record to show.

**Fix.** It returns once that replica has loaded its records. A command that meets another operator first goes on to this one. If the wait fails, the rebuild is still reported as done, since it must not be repeated.

**Test.** Every test that uses `rebuildAlone` now requires the records at once, as does `rebuildFromNothing` of `list`, on real processes.
