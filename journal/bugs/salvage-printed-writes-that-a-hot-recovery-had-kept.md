# `salvage` printed writes that a hot recovery had kept

**Found by** a model tester of the core. The fix that keeps an old leader's tail exposed it.

**How it showed.** A follower died and the leader stalled. The survivor proposed five writes again in the next generation, and acknowledged them. The old leader's tail was kept, and `salvage` printed all five as lost, and exited 0. A tenant that repeated them would have applied them twice.

**Cause.** The sifter assumed that a second proposal can only be in the log that was kept. That holds for an override. After a hot recovery it is in the next generation.

**Fix.** The operator tells the agent if the generation ended in a hot recovery. Each write that the old log does not show as committed is then marked `mayBeKept`, and `salvage` exits 3.

**Not chosen.** To match them against the next generation's first entries, which may have been compacted by then.

**Cost.** An agent of an earlier release refuses such a request, until it is upgraded.

**Tests.** `etcddir` `TestATailThatAHotRecoveryLeftMayHaveBeenKept`, `admin` `TestOnlyAHotRecoveryPutsATailInDoubt`, and the tester's case.
