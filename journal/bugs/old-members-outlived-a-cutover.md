# Old members outlived a cutover

**Found by** the author of [the first fix](old-members-answered-after-a-cutover.md), which left it open.

**How it showed.** For a second after every cutover, the old members gave stale `serializable` reads. One that was cut off went on for good, and so did all if the operator died then.

**Cause.** They were told to stop only after the opening, and only when they dialled a seat, whose address died with its operator.

**Fix.** etcd also stops if a peer refuses one of its own messages as a removed member's, and it replies to a stranger at any URL that the stranger gives. So an operator asks each old member for a vote in term 1, which changes nothing there, and refuses the reply. That needs no seat. It is done once the decision is held, before the opening, which waits until each peer port has closed. The new members first end their relayed calls, so that quiet watches still get their last progress. Members that were not seen to stop stay on record, and whichever operator has the adoption tries again each second, for a day.

A member is told only while it lists this adoption's seats with half of the votes. A cluster that is restored at the same addresses can have the same ID, and must be left alone.

**A mistake.** The first request had no version header, and etcd dropped it.

**Cost.** The pause includes the old members' exit: 0.12 s on a busy host, where it was 0.05 s. It is 10 s if one is silent just then, and 1 s if a new member is. The credentials stay in the ledger while an operator tries. One that finds a port closed can't tell a stopped member from a firewall, so it tries for the whole day. If a rebuild of the ledger loses a decision between the stop and the opening, a person must start the old members again. A quiet watch at a member of an earlier release may end as compacted.

## The member that is cut off

Take an old member that hears nothing from the fleet after the fence. It sees the same in two runs: one in which the copy opens, and a plain partition. Stock etcd answers `serializable` reads in the second, and so in the first. The only other course is to keep the copy shut until that member answers. That was first rejected, because a dead host never answers, and so one failed host would leave no cluster at all. An outside check showed what the argument left out: a cutover is planned, so a person is there to say that the host is dead.

The copy now stays shut until each old member has been seen to stop, or a person confirms it. The word can't be given in advance, since every old member must be running for the cutover to be decided.

Waiting raised a new case. If the operator died just after stopping the members, the next one would find only closed ports, and would need a person. Taking a refused connection for a stop would mend that, but a firewall refuses connections too. So the operator now writes each member's name to the ledger when that member's reply arrives, and only then tells it to stop. This adds one write for each old member to the pause.

**Tests.** `TestAfterACutoverTheOldMembersAnswerNobody` failed while the request was dropped. `adopter` `TestACutoverStaysShutUntilAnOldMemberThatWasCutOffIsStopped` replaces the expected failure. `TestAClusterThatTheSeatsDoNotFenceIsNotStopped` is for the guard.
