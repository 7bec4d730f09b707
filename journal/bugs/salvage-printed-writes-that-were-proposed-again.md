# `salvage` printed writes that were proposed again

**Found by** a model tester of the core, in a random run: 20 of 89 printed writes were in the cluster.

**How it showed.** A follower passed writes to a leader that was paused. A hot recovery carried the follower, which proposed them again and acknowledged them. The old leader woke and logged the first
copies. After any later override `salvage` printed those, with exit 0, and a person who replayed them would have applied them twice.

**Cause.** An entry counted as lost if the kept history lacked its position. The recovery had already proved that these never committed, and nothing used that.

**Fix.** Where a log's generation ended in a recovery that lost nothing, its entries that the recovery left behind are not printed. That holds for mirrors too. An entry that the log itself shows as
committed is printed all the same, since the recovery's proof was then wrong.

**Test.** `etcddir` `TestASalvageLeavesOutWhatAnEarlierRecoveryShowedUncommitted`. The tester's script on real processes now prints nothing.
