# A claim returned before its clusters were compared

**Found by** the fixer of rebuilds, as what remained of [a copy that served behind its store](a-copy-served-behind-its-store.md).

**How it showed.** A copy of a fleet served without its original's later writes for about half a minute after `store claim`.

**Cause.** A cluster was compared with the store only once its archive was late.

**Fix.** The claim compares every cluster before it returns. This narrows the gap and does not close it. The seal follows the block by a pass. A cluster that is paused, has no leader or is not reached in 20 s is compared later, since a claim must work with no ledger.

**Test.** `TestACopyThatClaimsTheStoreWaitsForAChoiceOfHistory` now requires the block on record when the claim returns, and failed first.

**Cost.** A claim takes up to 20 s longer.
