# A second override forgot the first one's wait

- **Found by** a reading of the code, and listed as a limit.
- **How it showed.** The ledger is lost while an override waits for the holders of the leases that it revoked. The rebuild blocks the cluster, and a second override opens at once. A lock can then have two holders.
- **Cause.** The database notes the longest revoked TTL under the generation that was given up, and another generation starts it afresh. A rebuild takes the first override's generation to have opened.
- **Fix.** While the record is such a guess, the origin says so, and the rewrite keeps the earlier figure. Never resetting it would make every later override wait for up to a day.
- **Cost.** After such a rebuild, an override may wait once more for leases that ended long ago.
- **Tests.** `etcddir` `TestASecondOverrideWaitsForWhatTheFirstMayNotHave`, `plan` `TestRule10AnOverrideAfterARebuildKeepsTheWaitOfAnEarlierOne`. No test plays the whole sequence on processes.
