# A sound survivor was rebuilt from the store

**Found by** a model tester of upgrades and maintenance.

**How it showed.** With one machine left, the cluster was rebuilt from the archive onto that same machine, twice in 112 s.

**Cause.** A source that reached nobody for 15 s was blamed, even if there was nobody to reach.

**Fix.** It is blamed only after 15 s in which another machine could have been its keeper or joiner. That needs its own timer, or the source would be blamed in the very pass in which a machine returns. The cluster shows as `Recovering` meanwhile, and `explain` says that it waits for a second machine.

**Test.** `plan` `TestASourceIsBlamedOnlyOnceItHasHadAnotherMachineToReach`.
