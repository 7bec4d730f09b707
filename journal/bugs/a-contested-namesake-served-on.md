# A contested namesake served on

**Found by** the fixer of rebuilds, as a lead, and then shown on real processes.

**How it showed.** A rebuild blocked a cluster that had served since a later one of its name was made. With a lease of 2 s it still took writes three minutes later, while `explain` said that it would stop.

**Cause.** A doubt only withholds the ledger's and the wardens' leases. Voters that are all in touch renew their own.

**Fix.** The planner seals a contested cluster. `explain` and `status` say that any other unproved one serves while its voters are in touch.

**Test.** `TestAClusterThatServedInALaterOnesPlaceTakesNoWrites`, which failed first. The rule has no seeded form or mutant.

**What failed.** Sealing was also tried for voters that a later generation or a committed entry has outrun, and was left out for want of a test that fails without it. A fleet that was put back behind its store and rebuilt was listed as blocked either way. That trial sent no writes, so it does not show that the old voters stop. A pass has no backup to look at once the record is blocked, and the store's record may replace the old volumes as members.

**Cost.** A contested cluster is down until a person keeps or deletes it.
