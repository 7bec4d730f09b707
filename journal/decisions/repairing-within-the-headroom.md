# Repairing within the headroom

**Problem.** Twelve clusters took 60% of their measured capacity when a zone died. All were writable in 0.6 s, and then the repair did the harm. It started twenty members within a few seconds, on two thirds of the cores. With admission alone, 74 to 92% of the writes were acknowledged in the worst 5 s. On a host that other work had slowed, a run fell to 64% and stayed there, because the two zones could not carry 36 voters at all.

## What shows that there is headroom

| option | verdict |
| --- | --- |
| The machine's CPU is under a threshold | The cores were 94 to 100% busy at a third of the capacity, since smaller batches cost more for each write. No repair would ever start |
| How long syncs take, or work waits for a core | These say that a machine is pressed, and not whether anyone minds. A repair's own copies raise them too, so they would slow every large repair on an idle fleet |
| The clients' latency alone | A tenant that floods its own cluster on a machine with thirty idle cores would hold up its neighbours' repairs |
| **Both: the machine is pressed, and its members have many calls or answer them late** | Chosen. A fleet with light traffic repairs exactly as before |

A member counts its calls in its intake, against their own time-outs, and reports one of four levels. The first version had no level between busy and failing, and waited 15 s for each cluster in which a tenth of the calls took a third of their time-out. With 24 voters the test fleet answered 95 to 100% of its writes, at a median of 0.2 s, and no third voter started in 80 s. A repair must end on a fleet that has the capacity, so late calls now cost a member 5 s, and only failing ones cost more. The second version took a cluster for failing if one call in fifty did, and waited 20 s for each. Retries hid nearly all of those failures from the clients, and yet only 2 to 5 of 12 third voters had started after 100 s. It now takes one call in ten, and waits half as long.

An independent test then found repairs held for minutes in a fleet with 100 calls a second in all. Other programs had filled the host, and the calls failed because of the test's faults. Holding a repair back frees nothing there, so a member now counts only from 100 calls a second of its own.

No wait is without end. A cluster on two voters is one disk from another recovery, and a tenant that overloads its machine for good must not keep a neighbour there. So on a fleet that lacks the capacity, a member still starts about every minute, and clients do suffer in the end. `whatif` is there to say so beforehand.

## Taking turns

A signal alone is not enough, since all the members would start before the first had shown its cost.

| option | verdict |
| --- | --- |
| A queue in each operator, like those for boots and copies | Each operator would give its own turn, and a step gives its turn back when its call ends, long before the member's cost shows |
| A turn in the ledger | It would add two writes for each member, and a turn that an operator took with it when it died |
| **Each operator works out the same line from the records and the reports** | Chosen. It has no state, and it reads no record while all machines have room. Two operators whose views differ start two members together at worst |

A new member needs the turn on its own machine and on those of its cluster's voters, which send it the copy and then every write. Only its start waits. Its volume is made and attached meanwhile.

The seeded simulation found a deadlock in the first version, in two of 600 seeds. An empty joiner had started and so held the turn. It waited for a sibling that had the data, and that one waited for the turn. Joiners that have data now go first.

That mended one case and not its kind. A fleet test later found a lone voter that had waited two minutes for its second, and would have waited fifteen. Its learner's machine had died, so the learner had to start again elsewhere. A joiner that was running held the turn, and waited for the learner's place. A lone voter's learner now never waits. Our first fix took the turn from a running joiner only while its cluster had a learner or a moved voter. That was again one case: within the hour another fleet test had a joiner that could not be added, and it held up the repairs of other clusters. So a joiner that runs now holds no turn at all. It is idle or taking a copy, and copies have their own queue. The price is that the next member may start during that copy, once its own wait is over. We have not measured what that costs clients. The fault needs a busy host and a second death in the middle of a repair, and the seeds had not met it.

## Overload in the simulation

`-blow overload` runs the usual mix of faults, and also starves members for up to 40 s and makes clients' calls fail. In most of its runs the machines stay busy after the faults have stopped, and the cluster must still reach its full size. It is a mix of its own because one more draw in the usual one would move the recorded seeds of several hundred weakened rules.

## Second voters

They never wait. Eight of them at once still cost the clients something, as [the figures](../../docs/reference/performance.md#under-pressure) show. Pacing them would lengthen the time in which a cluster has one database, and that is the greater risk.

## A zone that keeps stalling

A zone that paused for 0.2 to 0.5 s every 3 s was taken for dead each time. Its members rejoined in their old processes, but on busy cores that took up to 4 s, and each cluster that had regrown was then recovered again. Ten pauses brought 30 recoveries of 16 clusters, and the worst client waited up to 2.9 s longer than the pause.

| option | verdict |
| --- | --- |
| Pace the rejoins | The same work takes longer, and clusters stay on one voter meanwhile |
| Keep the zone's members as learners until it has been steady | The zone's clients would have no near voter, and one more failure would find no second copy that counts |
| More patience after one stall | A death may begin with a stall, and [an earlier decision](judging-places.md) keeps that quick. Its test failed this version |
| **More patience after two stalls within a minute** | Chosen. The cheapest return is the one that needs no rejoin. The price is 0.55 s more if such a zone then dies |

The first two stalls still cost a recovery each, for the clusters that have their majority there.
