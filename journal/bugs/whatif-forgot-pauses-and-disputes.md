# `whatif` forgot pauses and disputes

**Found by** a model tester of overrides.

**How it showed.** It said that a paused cluster would recover by itself, and that a disputed one would stay writable.

**Cause.** It counted only voters, volumes and mirrors.

**Fix.** A cluster that is disputed or blocked now is listed as blocked. So is one that would lose its quorum under its own pause or the fleet's.

**Test.** `admin` `TestWhatIfPromisesNothingForAPausedOrDisputedCluster`.
