# A hot recovery failed a survivor's reads

**Found by** a model tester of the clients.

**How it showed.** At a member that kept running, an election's `Leader` failed with `leader changed`, `Observe` ended, and `user get` and `alarm list` timed out.

**Cause.** After the gate's round, elections and the member list made etcd's own round too, which fails at a change of leader. Users and alarms are read by an entry, and a freeze kept only the entries of writes.

**Fix.** Elections and the member list read locally behind the gate. The entry of any call that has passed the gate waits for the next generation.

**Not chosen.** Repeating a read that a freeze overtook would first wait out etcd's time-out, and can't mend a stream.

**Cost.** None. Those reads take one round fewer.

**Tests.** `TestAReadThatHasPassedTheGateNeedsNothingThatARecoveryEnds`, `TestAnElectionsReadsMakeNoRoundOfTheirOwn`.
