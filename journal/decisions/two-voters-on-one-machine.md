# No two voters run on one machine

**The problem.** Rule 15 said that a write rests on two disks, and the planner counted voters. On three plain hosts, with one off and a second off for 35 s,
6 of 25 clusters came back with two voters on the second. When the third went off, they acknowledged writes that one machine held.

**It was not only that race.** The seeded simulation checked a lone voter's mirror, and took any two voters for two disks. With a check that counts machines, 4 of the
first 400 ordinary seeds failed, and 5 of the first 25 when the fleet has no spare machine. A cluster that is down may attach a volume beside another member, to read it.
That volume then rejoined and was promoted where it was, and only a later rebalancing moved it.

| option | result |
| --- | --- |
| Mend the placement that the race goes through | Leaves the moves above, which are on purpose |
| The agent runs at most one member of a cluster | Has no race. But a running joiner would keep a returning voter from restoring the quorum, so the planner needs a way to stop joiners |
| Allow sharing unless one machine has a majority | Every removal and shrink must then be checked too, for a case that is worth little |
| Mirror one of the two | Needs a keeper, and the case arises when there is no spare machine |
| **Never promote beside a member, and never start a moved member beside one** | Two checks, in the two places where a voter comes to run. The learner is replaced, and the moved volume moves on |

**Cost.** A volume that was read beside another member in a recovery is copied again, where it used to rejoin at once. With no other machine the cluster stays a voter short, and a
generation that needs two voters stays shut. Both were only seemingly better off before.

**What the seeds showed.** With the first check alone, seed 968 of "majority pauses with no room to spare" still fails: the majority wakes before the generation closes, and the
volume that was taken from it resumes as the same voter on a survivor's machine. I had expected promotions to be the only way.

**A wrong first form.** At first the moved member was replaced too (6b505d2). A seed found that this never ends in a dispute, where no member is replaced: an operator
that reached one machine had piled all five volumes onto it. A volume that has moved can move again, which also spares the copy.

**Not changed.** Two voters that the last release left on one machine go on running, until there is a free machine to move one to.
