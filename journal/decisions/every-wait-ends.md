# Health is progress, and every wait ends

**Problem.** The planner healed what was dead, and called the rest healthy. A follower 110,000 entries behind counted as caught up, because it
applied some entry between looks. Voters with hung disks were waited on for ever, because they still named a leader. A drain beside a slow follower
stopped writes for 82 s. A bad backup was restored 80 times in a minute, on new volumes each time, until the fleet was full.
Each earlier fault had added a timer, named by a string: 33 of them, and 40 with hot recovery.

## Progress, not signs of life

| question | it used to ask | it now asks |
| --- | --- | --- |
| Is a member catching up? | Has it applied an entry, or grown? | Has its gap shrunk by a tenth, or is it receiving a copy? |
| Will the voters elect a leader? | Does any name one? | Has the highest commit moved? Each look proposes an entry, so in a cluster that is only slow it does |
| May this voter leave? | Have all booted and named a leader? | Would the well among the rest be a majority? |

Slowness is always relative: at least four times the quickest voter's. A fixed limit would replace every member of a fleet that is short of CPU.

A replacement normally removes the old voter and then promotes the new one, since four voters are worse at surviving a zone than three. Beside a slow
member that order makes the quorum two of two, so the order is then reversed. To refuse the drain was the other option, and would leave a person waiting on a disk that may never mend.

## A source that fails

The old code inferred failure afresh in each pass, from crash counts that a kill could reset, and had four timers to rotate the candidates. A failed
volume was also no evidence, so a cluster whose freshest volume was full was blocked, with every entry in reach.

Now the failure is one field on record. A verdict is first sought without the failed volumes, since an uncommitted entry that only they have may be
what they crash on. Otherwise their logs count, and top up a database that has not failed.

**A wrong guess:** to give each other copy a turn as the source at once. With every disk full that spent three generations to learn nothing. The others are
tried as joiners first, which costs none.

**Two that the seeded simulation found.** A failed source's log, with its own opening entries, was the freshest, and no other log reached back to it, so it stayed the
only base (seed 104066). Any log that holds the abandoned origin will do, so the base is now chosen first. And once "unproved" was merged into "down", which
outlasts a generation, an operator that had been cut off skipped its wait and forced a sound cluster (seed 100975). That wait begins with each generation again.

## Tries that spend nothing

| option | |
| --- | --- |
| Reuse a failed try's volumes | A bad machine would be tried for ever |
| Delete them on the record's word that they never opened | An old copy of the ledger says that of a live cluster |
| **Leave joiners blank until the restore has worked, and delete only what is seen to be blank** | Chosen. It adds the boot of an empty member to a restore |

## Faults that never heal

Every fault of the seeded simulation used to end, and the cluster then had six minutes to be whole. A planner that merely waits passes that. `TestChronicFaults` gives a whole
cluster one to three of eleven faults for good: slow, hung, read-only, dead or paused parts, a boot that spins, and links, machines or zones that the operators reach and their
peers don't. Within 15 minutes every member must answer writes in a second, on at most 24 volumes and 16 generations. Anything less needs a reason that the checker finds in the
world itself: too few fit machines, no quick copy, or no majority's evidence, and then the cluster must be `Blocked`.

Each fault had its own passing test by then, and **39 of the first 300 seeds ended neither well nor blocked.** Nearly all needed two faults.

| what never ended | why | now |
| --- | --- | --- |
| A quorum that rests on a slow member | Its commits showed progress, so the planner waited. They took longer than a look, so it never had the proof that any repair needs | A new generation from a quick copy that is in touch |
| A slow source | "Its voters commit nothing" closed the generation every 12 s, and chose the same source: 80 generations | It is a source that fails. A look waits up to 3 s longer for one, and for a lone voter |
| A learner that needs a mirror | The best-placed keeper was cut off. A released mirror leaves the record, so it was picked again. Under load each save also restarted the member's own clock of that wait | Setbacks |
| A learner that hears and is not heard | It had no gap, so it was not stuck | A promotion that is on record for 60 s is no progress |
| New members on a hung machine, or in a zone that is cut off | 69 volumes in 15 minutes. The memory of where they failed was the retired volumes, which go when the cluster is whole, so rebalancing then sent a sound member there again | Setbacks, and a wait that doubles after four |

**Setbacks** are on the record, and not in the operator's memory, because a cluster that is well has no worker and rebalancing must still know. Nobody can tell whether a machine
or its link was at fault, or the leader's, so they only order the choices. Tries therefore go round the zones until one works.

**Wrong guesses.** Any quick voter was at first enough to leave a slow quorum for. One that was cut off turned a cluster that served slowly into one that was blocked (seed 1717), so
it must have no alarm. One list of 24 setbacks let a keeper's, which come every 5 s, push out those of members. And the first world kept the simulation's logs of 6 and 40 entries, where a source that is tried
for 15 s compacts what the others lack; these runs keep 1,000, and a real member keeps 10,000.

**Not a way up:** taking a volume from a machine that answers. It would mend a hung or read-only machine, and would also let one operator's mistake stop a majority that serves.

## Beside stock etcd

`BenchmarkGreyFaults` runs both on the same three hosts, and gives each the same fault. In two of its thirteen faults, some run's gap in writes was over 3 s longer than stock's. The seeded runs had passed
both, since they ask only that a wait ends.

| longest gap, by run | stock | at first | now | what changed |
| --- | --- | --- | --- | --- |
| Both followers take 1.5 s a sync | 10 to 17 s | 15 to 18 s, and writes failed for 40 s | 11.4 and 11.6 s | A real leader keeps losing such a quorum, which restarted the wait of 60 s. With no well majority it is now 5 s |
| Three zones lose each other for 18 s | 27 to 28 s | 30 and 37 s | 17 to 18 s | The source gave each keeper 5 s, and then gave way to a cold start. It now tries another zone's beside one that is 2 s late, and its own zone's last |

One later run of the second never came back. Its source had opened on a keeper that was in reach for a moment, and stalled when that link went again. By an accident of the hosts' addresses, the owner
reached the source's agent and not the member, so it saw no stalled mirror, and the agent's report said that the member served. It now takes the agent's relay for mirrors, and still not for a proof.
Such an operator adds no learner until the cut ends. The seeded simulation has no such cut: there an agent and its members share one address.

A wait of 5 s will sometimes take a hiccup for sickness, so the first time costs only a hot recovery: the slow rejoin with their data. A generation that opens on a mirror in its own zone
may be on the smaller side of a cut, and can then grow only there. It takes writes, where it used to wait.

## A zone that is away

A zone that was silent for 15 s had its members moved into the other two. In one run of 600 clusters, 228 then had a majority in one zone, and lost their quorum with the next.

| option | for a zone that returns in 15 s | for one that is gone |
| --- | --- | --- |
| Move after 3 s | A move, and then a full copy to undo it, for every cluster | Three voters soonest |
| Wait for the zone | Nothing | Two voters for ever, each stalled by its keeper |
| **Wait 30 s and a copy's time, while mirrors cover the rest** | Nothing | Three voters 27 s later |

With three zones the moved member can only join another, so it adds no cover for a zone, and the survivors' mirrors already cover a machine. With no mirrors, or a fourth zone, or
only one machine lost, nothing waits. Nor does a cluster that has lost its quorum. The first version asked whether *this* member would make a majority; of two that were away from a cluster of five, each
saw the other as nowhere, and both went.

## The timers

There were 33, each a name. There are 16 kinds, typed, in `plan/memory.go`. Those that went were the same condition under two names (mute and hung, leaderless and barren,
down and unproved), or belonged to the rotation of sources.

That flatters the result. A kind is told apart by its key too, and counted that way there are 26 clocks: `stalled` times a boot, a carry, a gap and a follower that is cut off, and
`slow` a member, a leader, a hand-over and a quorum. Predicates still start them as a side effect. To classify each member once a pass would end that, and has not been done.
