# A returning volume shortened an override's wait

**Found by** a model tester of suspected losses.

**How it showed.** After a rebuild of the ledger, a blocked cluster's bound on leases was 600 s. A machine returned, and the bound fell to 60 s, still marked as known. After the override, a second client got a lock two minutes into the first one's ten.

**Cause.** A later survey keeps what the first read of the store, but it dropped the bounds. The returning volume had a record of a later generation than the store's, from before the raise, and that record replaced the running one whole.

**Fix.** The survey keeps the bounds, and a restated record never has a lower one than the record that it replaces. Either would do for this case. The second also covers an operator that can no longer read the store.

**Tests.** `restate` `TestALaterSurveyKeepsTheBoundsThatTheStoreGave` and `TestAVolumeThatReturnsLowersNoBoundOnLeases`.
