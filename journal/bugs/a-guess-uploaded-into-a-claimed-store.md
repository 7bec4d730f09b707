# A guess uploaded into a claimed store

**Found by** a model that read the comparison of a cluster with its store.

**How it showed.** In a test, an agent that could not list a store which had just been claimed uploaded segments all the same. The store may have had another installation's history.

**Cause.** A new leader whose listing is slow goes on from where its member last heard that the archive ends. That is safe only while nobody else has written.

**Fix.** After each claim, an agent uploads nothing for a member until it has compared the log with the store. If they differ it reports that at once, so a cluster that the claim could not compare is blocked a few seconds after it has a leader, and not half a minute.

**Cost.** In a fleet that has ever claimed its store, a new leader's first upload waits for a listing.

**Tests.** `agent` `TestNothingIsUploadedAfterAClaimUntilTheStoreHasBeenRead` and `TestAnotherHistoryInAClaimedStoreIsReportedAtOnce`.
