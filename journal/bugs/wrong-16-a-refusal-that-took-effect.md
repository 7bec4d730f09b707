# A refused Lock or change of password took effect (wrong-16)

**Found by** model testers of locks and of auth, who paused both followers under such calls.

**Cause.** The gate took every call but the five plain writes for a read, and put its words for a refused read in place of etcd's time-out.

**Fix.** Every call that changes anything is gated as a write: locks, elections, compaction, alarms and auth. It is either not sent, or its outcome is unknown.

**Test.** `TestAChangeThatReachedEtcdIsNeverCalledRefused`.
