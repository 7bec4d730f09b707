# Rolls and drains on Kubernetes

## A release whose members can't start

A new pod counted as rejoined once no cluster on it was short of a voter. If its members never started, the fleet replaced them elsewhere, the pod had no cluster left, and the roll went on to the next machine. The healing hid the fault.

| option | outcome |
| --- | --- |
| The operators' own rollout, as on hosts | It follows members that were seen running an older program. A member does not outlive its pod, so it never sees one |
| Go on only if some new machine has a serving member | It needs no memory, but an empty machine stops the roll for good, and a release that breaks only some members passes |
| **Remember each new pod's voters** | The pod's condition lists them, so a new controller goes on from there. The first that is replaced stops the roll |

The stopped pod stays unready. That spends the disruption budget, so a drain can't spread the release either, and Kubernetes' usual alerts fire. A member that is replaced for a reason of its own stops the roll too. Deleting the pod goes on.

## The budget

A disruption budget counts ready pods. It can't know that a whole rack may go, nor that a cluster is short of a voter while every pod is ready. In that second case a drain took the quorum.

A webhook on evictions could ask the fleet, but every drain would then depend on the controller's pod, which may be on the node that is drained. Raising `maxUnavailable` would let the wrong pods go. So the controller labels pods out of the budget: `free` ones have none, and `held` ones have one that allows nothing. The label follows the fleet by about a second, and stays as it is while the controller is away.

The budget had to become `minAvailable`. `maxUnavailable` counts only the StatefulSets that still have a matching pod, so with a whole zone labelled it would have let one more machine go elsewhere.

The first drain on a real Kubernetes hung, and showed a fault in `maintenance` itself. A leader reports a lag when any follower has one, so once the first machine was off, the place was judged unsafe.

## Rolling back to 9e8158b

The drill had never tried it. Three things were in the way.

**The Services.** An upgrade turned each cluster's Service into a name as soon as the gateways had rolled. That took its IP address, and the old gateways serve no such Service, so a rollback would have cut every client off. A hook can't turn them back, since a rollback runs the old chart's hooks. Such a fleet now keeps those Services, and makes new ones of that kind, until `gateway.releaseClusterIPs` is set. Until then its gateways roll slowly.

**The service accounts.** Kubernetes copies `serviceAccountName` into the older field `serviceAccount`. Helm removed only the first, and deleted the account, so no gateway could be created again, and the machines had the same fields. The chart now sets both.

**The ledger.** We had believed that avoiding labels and maintenance kept it readable. But every record gets `leaseBound`, on which an override's safety rests, and the old operator rightly refuses a record that it would strip. That stays. The rollback stops at the first operator with every client served, and an upgrade mends it. A later release that wants a way back must hold its new fields until a person ends the upgrade.
