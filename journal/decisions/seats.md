# Filling a rack

**Problem.** `storm-rack` puts 150 members in a rack of four machines that take 156, and a cluster needs up to three different machines there. Some
runs got only 148, so fewer clusters lost quorum than the scenario says.

Three operators place 120 clusters within a second, each from loads that are up to a second old. So the choice is in effect random, two machines
fill up, and the last room is on machines that already have one of the cluster's members.

| option | verdict |
| --- | --- |
| Less scatter in the choice | The loads are stale, so all would pick one machine |
| Move members afterwards | It takes swaps, and the moves that a fleet with rebalancing off has asked not to have |
| Name machines in the scenario | It would hide the same miss in anyone's `apply` |
| **Pick the machines in `apply`**, which sees all the new clusters at once | Those with the narrowest place go first, each to the emptiest machine |

A seat is only a preference: if the machine is silent or full by then, the planner chooses as before.

In four `requorum up` runs of that fleet at 370854b the rack got 148, 150, 148 and 150 members, with 33 to 39 on a machine. With seats (ef1936e) it got 150 all four times, with 37 or 38.
`up` applies 500 clusters at a time, so in a larger fleet earlier ones can still take room that a later layout needs.
