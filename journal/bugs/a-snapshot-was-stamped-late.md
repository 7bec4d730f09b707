# A snapshot was stamped late

**Found by** a model tester of the operator's tools, by reading.

**How it showed.** A snapshot of 1 GB had a time 14 s after the moment that it shows. A restore to that time, with no archive after it, would lack those seconds' writes.

**Cause.** The time was taken after the copy and its check.

**Fix.** The agent takes it when the member's reply begins. A follower's snapshot can still be behind by as much as the follower lags.

**Test.** `agent` `TestASnapshotHasTheTimeThatItShows`.
