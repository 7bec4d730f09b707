# An override that could not open lost writes

**Found by** a tester of upgrades and plain hosts.

**How it showed.** Of three hosts, two were off. `override` was accepted with no warning, and its generation was decided, though it needs two voters to open. `status` said that it was
limited by the steps under way. When the hosts came back with every write, that generation opened on them, and 61 acknowledged revisions were given up for no second of service.

**Cause.** The planner decided an override as soon as its fence held. `status` counted free places, and not whether a cluster may use them.

**Fix.** The planner decides an override only once two live machines can hold its voters. Until then it is still pending, so it lapses if the cluster can be recovered.
`plan`, `override` and `explain` say that it waits for a machine. `status` names that limit, for a cluster that is short of voters too.

**What lost.** A refusal by the command misses a machine that dies during the fence's wait, and stops a person from accepting the loss while a new host is on its way.

**Cost.** When a second machine comes, the source has yet to boot. **What remains.** A machine that dies between the decision and the opening still leaves the loss decided.

**Tests.** `TestAnOverrideThatCouldNotOpenDecidesNoLoss` and `TestRoomBesideAClustersOwnMemberIsNoRoom`.

**The fix was not whole.** A model tester of it brought back one host, with every write, and 2 of 12 waiting overrides were decided by that very return. One look saw the host live and its volume still silent.
An override that has waited now waits 5 s more once it has machines. The same planner test shows it. A host whose volumes take longer than that to answer still comes too late.
