# An upgrade orphaned an adoption's seats

**Found by** a model tester of upgrades. It was never released.

**How it showed.** An adoption that ddde32ba had begun stuck at adding a seat, and its abort left that release's seats in the old cluster. In a cutover they stayed as dead voters.

**Cause.** A seat had to have the copy's UID in its name, so the earlier ones passed for real members.

**Fix.** A seat whose URL is on record may have either name.

**Test.** `adoption` `TestASeatThatTheLastReleaseNamedIsStillASeat`.
