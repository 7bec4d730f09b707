# Old members outlived a cutover

**Found by** the author of [the first fix](old-members-answered-after-a-cutover.md), which left it open.

**How it showed.** For a second after every cutover, the old members gave stale `serializable` reads. One that was cut off went on for good, and so did all if the operator died then.

**Cause.** They were told to stop only after the opening, and only when they dialled a seat, whose address died with its operator.

**Fix.** etcd also stops if a peer refuses one of its own messages as a removed member's, and it replies to a stranger at any URL that the stranger gives. So an operator asks each old member for a vote in term 1, which changes nothing there, and refuses the reply. That needs no seat. It is done once the decision is held, before the opening, which waits until each peer port has closed. The new members first end their relayed calls, so that quiet watches still get their last progress. Members that were not seen to stop stay on record, and whichever operator has the adoption tries again each second, for a day.

A member is told only while it lists this adoption's seats with half of the votes. A cluster that is restored at the same addresses can have the same ID, and must be left alone.

**A mistake.** The first request had no version header, and etcd dropped it.

**Cost.** The pause includes the old members' exit: 0.12 s on a busy host, where it was 0.05 s. It is 10 s if one is silent just then, and 1 s if a new member is. The credentials stay in the ledger while an operator tries. One that finds a port closed can't tell a stopped member from a firewall, so it tries for the whole day. If a rebuild of the ledger loses a decision between the stop and the opening, a person must start the old members again. A quiet watch at a member of an earlier release may end as compacted.

## What can't be fixed

Take an old member that hears nothing from the fleet after the fence. It sees the same in two runs: one in which the copy opens, and a plain partition. Stock etcd answers `serializable` reads in the second, and so in the first. The only other course is to keep the copy shut until that member answers. But a dead host never does, and the rest of the old cluster has been stopped, so one failed host would leave no cluster at all.

**Tests.** `TestAfterACutoverTheOldMembersAnswerNobody` is now a plain test, and failed while the request was dropped. So did `adopter` `TestAnOldMemberThatMissesTheCutoverIsStoppedOnItsReturn`, whose read in the partition is an expected failure. `TestAClusterThatTheSeatsDoNotFenceIsNotStopped` is for the guard.
