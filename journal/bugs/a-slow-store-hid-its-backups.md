# A plan offered no backup from a slow store

**Found by** a model tester of the backup store.

**How it showed.** With a store that took over 2 s for a listing and one record, `plan` always said that it could not be listed. An override then had only a survivor, however stale.

**Cause.** The reading belonged to a look, which must be short. Each one began again and was ended at the same point. The archive's listing had the same flaw at 15 s, for an automatic rebuild, and at 5 s, for `plan`.

**Fix.** A reading goes on by itself, and looks only wait for it: a decision as long as before, and a person for 20 s unless the last reading failed.
A longer limit alone would have made each look too old to act on.

**Cost.** For the first 30 s of a store that hangs, `plan`, `explain` and `override` of a blocked cluster take up to 25 s more.

**Tests.** `acceptance` `TestAPlanOffersTheBackupOfAStoreThatIsSlow`, and `operator` `TestAStoreThatIsSlowerThanAnyLookIsHeard`.
