# A plan awaits no old mirror

**Found by** a model tester of a fix to old mirrors, on real processes. It is open, and no fix was tried.

**How it showed.** A voter lagged by 7,000 puts. A generation opened on a lone voter, whose volume was then lost, while the keepers of the earlier mirrors were down. `plan` said that no missing volume would be enough,
though a keeper's return recovers everything in 2 s. After the override, `salvage` printed only the newest mirror's writes, and exited 3. `salvage --volume` prints an old mirror's.

**Cause.** `plan.Awaited` counts volumes, and mirrors of the generation that last opened. `salvage` joins mirrors only where no override was made.

**Test.** The expected failure `TestAPlanOffersToWaitForTheKeeperOfAnOldMirror`, for the plan. The salvage has none.
