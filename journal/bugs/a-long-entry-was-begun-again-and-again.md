# A long entry was begun again and again

**Found by** a model tester of the operator's tools.

**How it showed.** One Txn within the default limits took every member about 4 minutes to apply. The operator restarted two voters, closed the generation, and killed four sources in turn. Puts failed for 669 s.

**Cause.** [The restart of one voter that stands still](a-member-that-applied-nothing-ran-for-ever.md) was meant to leave the others alone. But that one had to apply the entry too, so its boot "did not end", and the next became the first.
Had it booted, its short wait would have made it a quick copy, which also closes the generation. And the first voter to finish would have had the others restarted at once.

**Fix** (`plan/health.go`). While a voter stands still and no other is past it, no boot is given up and it is not taken to hold up a quicker copy. One that is left behind is restarted only once it has been so for 60 s.

**Cost.** If every applier hangs and the restarted one gets no further, the generation closes after 15 minutes and not 2. The wait has an end so that an entry which nobody can apply still blocks the cluster, and offers an override.
An entry that takes longer than that, or a voter that restarts in its first minute, still costs generations.

**Tests.** `plan` `TestVotersAreLeftToFinishAnEntryThatTheRestartedOneIsNoQuickerAt`. `TestAMemberThatStandsStillIsRestartedOnceAnotherIsPastIt` now also requires the wait.
