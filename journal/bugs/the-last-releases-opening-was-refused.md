# The last release's opening of a copy was refused

**Found by** a model tester of upgrades. It was never released.

**How it showed.** A cluster that ddde32ba had cut over was rebuilt from its archive after an upgrade. It was `Healthy`, and answered nobody. A member that applied the opening only after its upgrade got its cluster disputed. After a rollback of the operators, a cutover left neither cluster taking writes.

**Cause.** [To void a late opening](../decisions/an-adoption-and-a-rebuilt-ledger.md), members had begun to refuse one that did not name the last link. That release names none, so one committed entry had two results.

**Fix.** An opening is always applied again. The check has moved to the leader, which makes a round, compares the link and proposes, under one lock. Every fed request names its term, so none can come in from a deposed leader meanwhile.

**Option that lost.** To apply only those that name the last link or none. An old member would still apply a void one that a new member refused.

**Cost.** One more round in the pause. A leader of ddde32ba makes no check.

**Tests.** `etcddb` `TestAnOpeningInTheLogIsAppliedWhicheverLinkItNames`, and `member` `TestAnOpeningThatALaterMarkHasVoidedIsNotProposed`.
