# A tenant ended the alarm of a silent member

**Found by** the design of [the first fix](a-tenant-ended-the-alarm-that-guarded-a-disk.md), which left it open.

**How it showed.** A member whose disk was short was paused, and the tenant's disarm of its alarm succeeded.

**Cause.** Silence was taken for leave, so that a dead member's alarm for the quota could be ended.

**Fix.** The entry that raises an alarm for a disk has a mark, in a field that etcd ignores. A silent member's alarm can be ended only if it was seen to be raised without one.

**Not chosen.** Refusing at every silence. A cluster that has made room, and can't replace a dead voter, would stay full.

**Cost.** A dead member's alarm for its disk stands until it returns or is replaced. So does any other, at a member that has restarted since it was raised.

**What remains.** Release ddde32ba neither marks its alarms nor answers the question.

**Test.** `TestATenantCannotEndTheAlarmOfAShortMemberThatIsSilent` failed without the fix.
