# A tenant ended the alarm that guarded a disk

**Found by** a model tester of stress and disk faults, who answered each `NOSPACE` with `alarm disarm`, as etcd's manual says.

**How it showed.** After 180 disarms the tenant had written 148 MB more, the disk was full, and a quiet neighbour's members had ended.

**Cause.** The member only raised the alarm again, and the puts in between were applied.

**Fix.** Before a tenant's disarm is proposed, the member that the alarm names is asked whether it is still short. If so the call gets `ResourceExhausted`. Such a member also refuses new users and roles, which etcd's alarm does not stop.

**Not chosen.** Refusing every disarm would break the usual steps after a full quota.

**Cost.** One call between members for each disarm.

**What remains.** The alarm of a member that does not answer in 3 s, or runs ddde32ba, can still be ended.

**Test.** `TestATenantCannotEndTheAlarmThatGuardsADisk`.
