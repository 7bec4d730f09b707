# A tenant ends the alarm of a silent member

**Open.** A fix was built and undone.

**Found by** the design of [the first fix](a-tenant-ended-the-alarm-that-guarded-a-disk.md), which left it open.

**How it shows.** A member whose disk is short is paused, and the tenant's disarm of its alarm succeeds. The member raises the alarm again once it runs.

**Cause.** Silence is taken for leave, so that a dead member's alarm can be ended.

**The fix that was undone.** The entry that raised an alarm for a disk had a mark, in a field that etcd ignores. A silent member's alarm could be ended only if it was seen to be raised without one.

A model tester of that fix showed a worse bug, with one ordinary fault. On three machines with no spare, a member raised the alarm and its machine died. The tenant deleted everything, and the cluster took no put for as long as it was watched. A dead member is never removed if nothing can replace it, and the marks were only in memory, so after a restart that held for the quota's alarm too.

**Weighed, and not built.** To refuse the tenant, and let the leader end the alarm of a member that has been silent for a minute. A dead member looks like one that is paused for longer, so any bound only moves the bug from 3 s to that bound. It would also end a short member's alarm in every long outage, where now a tenant must ask. And with a leader of an earlier release, nobody would end it. A real fix is at the other end: a member that returns must not take in more than its disk can spare.

**Test.** `member` `TestATenantCannotEndTheAlarmOfAShortMemberThatIsSilent` is the expected failure.
