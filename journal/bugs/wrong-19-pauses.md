# wrong-19: what a pause hid

**Found by** a model tester of the commands.

| how it showed | cause | fix |
| --- | --- | --- |
| In a pause, a cluster that had lost two volumes was `Recovering`, and `plan --blocked` was empty | Only a worker marked a cluster as blocked, and a paused one has none | Its owner assesses one that has been down for 5 s, and keeps the mark current. It seals and moves nothing |
| A cluster's expired pause hid the fleet's in `explain` and `plan` | The first pause that existed was tested | The one in force that lasts longest is named |
| A short pause silently ended a long one early | The new one replaced the old | The longer stands, and the command says so |
| `delete` of a paused cluster said that it was being deleted, and it went on serving | Nothing looked at the pause | It names the `resume` that it waits for |

**Tests.** `TestAPauseOfTheFleetHidesNeitherItselfNorABlockedCluster` and `TestAShorterPauseLeavesALongerOneInForce`.
