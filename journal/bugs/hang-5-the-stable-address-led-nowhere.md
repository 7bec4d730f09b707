# hang-5: the stable address led to members that could not answer

**Found by** a model tester who replayed public reports of etcd failures, and a model reviewer of what the code assumes of etcd.

**How it showed.** A leader with a hung disk kept its clients after the others had elected a new one, and was not restarted. A follower that had stopped
applying kept getting connections.

**Cause.** A member was ready as long as it named a leader, and both of these did.

**Fix.** Members tell [the gateway](../decisions/the-gateway.md) how they fare, and it moves clients off one that is sick or silent. A stalled leader is restarted. What
stalled that follower has [its own entry](a-stalled-download-hung-a-member.md).

**Tests.** `TestClientsAreCutOffOnlyWhereAnotherMemberIsBetter` and `TestASlowMembersCallsGetTheirTimeAndASickOnesDoNot`.
