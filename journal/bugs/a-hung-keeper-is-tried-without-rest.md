# A hung keeper is tried without rest

**Found by** a model tester of the fix for hung joiners, which did not cause it. **It is open.**

**How it shows.** A fleet has three machines and `mirror: all`. One machine ends no sync any more. The other two are a sound majority, and yet writes stalled for 78 s of 90, 1 to 6 s at a time. None was lost. With six machines, or with `mirror: exposed`, there was no stall.

**Cause.** A keeper's failures only add to its cost as a choice. If it is the only machine that fits, both sound voters get a new mirror there at once, and each try stalls its member until that mirror is released.

**Not tried.** To pass over a machine while its setback as a keeper lasts, unless the cluster can't open or regrow without it. That changes a decision, and it was found too late to run the seeds on.

**Test.** `plan` `TestTheOnlyKeeperThatIsLeftRestsAfterItHasFailed` is the expected failure.
