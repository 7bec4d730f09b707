# Hosts that are starved at random

**Problem.** In [the first full run with wills](where-the-time-goes-with-wills.md), a quarter of the VMs lost over 30% of their CPU at any time, and were silent for up to 1.1 s. The product made that worse in three ways. It recovered 27 clusters needlessly, it called half of the machines slow and moved mirrors without end, and it kept wills whose heirs were starved.

That run's logs were not at hand, so each cause below was found by reading, and then reproduced. None of this has run at full size.

## One silent machine closed a generation

The planner gave a voter up once its machine was suspect and any voter had raised its alarm. That takes the alarm for a second witness. But when a cluster can spare no voter, both have one cause, and a stall brings them as surely as a death does.

| cluster | the alarm comes after | since |
| --- | --- | --- |
| A bare majority, whose dead voters are still members | 1 s, the member's own time-out | Release 0.1, whose hosts were never silent for that long |
| Two voters, as after a recovery | 0.2 s, since the word on one lost machine leaves no majority | [Verdicts on single machines](acting-sooner.md), which were meant to start only cheap remedies |

[Busy is not dead](busy-is-not-dead.md) did not help. It rests on the agent's word, and the agent is stopped together with its members.

| option | verdict |
| --- | --- |
| Send no word on one machine | It mends only the second row, and slows elections |
| Wait until the machine is silent, and not only suspect | That is 1.2 s from its last report, which a stall of 0.7 s can reach where reports are sparse |
| Wait only for a machine that has lately been short of CPU | A real death would cost no more than before. But a host's first long stall would still cost a generation, and the rule would rest on a second verdict |
| **Wait 2 s for one machine that falls silent by itself** | Chosen. It needs no timer in the planner, since the judge knows how long the machine has gone unheard |

The wait is part of the question whether a voter can resume, so it holds back the move of its volume too. A detach can't be withdrawn, and would have made the recovery certain.

In the seeds, one machine after another stalls for 0.2 to 1.2 s, ten times in a run.

| runs with a needless recovery | before, of 100 | after, of 300 |
| --- | --- | --- |
| A zone has died, and left a majority | 66 | 0 |
| The cluster has just been recovered | 9 | 0 |

**The price** is that a real death of one such machine is acted on after about 2 s, where it took 0.2 to 1.2. A zone's or a rack's death is no slower, whole or in pieces, since it takes two voters of one zone. That exception is also the rule's limit: two machines of one cluster that stall together are still taken for dead.

## Half of the machines were slow

A machine was slow once it had stood out from the fleet's median for 2 s, and good times took that back only a quarter as fast. So a fifth of the time was enough, and any later sample renewed a verdict of 30 s or more. The median says that most machines are better at this instant. It does not say that they will be in a minute.

We modelled 168 hosts with six machines each. The share that is withheld has the measured median and quartile, and wanders over two minutes. Nobody measured that pace, or the waits that go with a share, so we guessed them. The old rule then called 975 machines slow at some time and 685 on average, where the real run had 942 and about 500. The model is therefore somewhat harsher than the hosts were.

| in eight minutes, of 1,008 machines | slow at once: most, mean | verdicts | time for which the hosts that lose over 60% were slow |
| --- | --- | --- | --- |
| Against the median alone | 803, 685 | 1,411 | 99% |
| And among the worst 25th | 317, 250 | 936 | 98% |
| And among the worst 50th | 179, 136 | 620 | 95% |
| The worst 50th, and at most one in 20 | 50, 49 | 246 | 45% |
| The worst 100th, and at most one in 20 | 50, 47 | 277 | 64% |
| **The worst 100th, and at most one in ten** | 100, 67 | 371 | 80% |

A cap alone is worse than it looks. One that is always full holds whichever machines came first, and the worst wait outside. So the rank does the choosing, and the cap is only a bound that seldom binds.

## The lead's moves were not the fault

Members had stepped aside 5,900 times, or 1.5 times for each cluster, and we took that for a lead that bounces between starved hosts. The same model gives 2.1 times in eight minutes. We had a voter's answer remember its recent lag, so that a starved one would not look quick in a good moment.

| 200 clusters of three, for eight minutes | moves | the leader's mean wait for a core, ms | time for which the worst hosts led |
| --- | --- | --- | --- |
| **No memory** | 426 | 1.51 | 4% |
| A half-life of 3 s | 339 | 1.62 | 6% |
| A half-life of 15 s | 185 | 1.95 | 10% |
| 15 s, only for the choice of the successor | 295 | 1.56 | 4% |

Each form saved moves by leaving leaders on worse hosts. A move is graceful, and comes once in four minutes, so we kept none of them. The last form is nearly free, but needs a new field in the answer.

## A will outlives a mirror's move

A will did not stand while any mirror was attaching or released. So each move left the cluster without one, and then cost two new standbys. Two of the run's 600 clusters were caught that way.

No safety rule needed that. The heir judges the mirrors by their states in the record, as an operator does, and only one in force is evidence. The will's own list says whom to call, and whether a verdict is covered. The write that changes the mirrors in force now amends that list, and a verdict that comes between the read and the write fails the swap. A new blow in the seeds takes the zone away, truly or not, at each point of a move. In 500 runs, 138 wills took effect and no promise broke.

If a keeper dies, its mirror can be released before the successor is in force. The will then stands and covers nothing until that moment, and counts as lacking.

## Starved heirs, and bare majorities

A will is now made again as soon as its heir's machine is slow and another survivor's is not. That was too dear while half of the machines were slow. A cluster of three has one survivor, so only its second voter can help it, and that already goes before every other repair.

The order of repairs was right: a second copy, then a bare majority, then the rest. But a bare majority first waited 30 s or more for its zone to return, on the ground that mirrors give it the cover of a third voter. They don't give it the speed of one. So a cluster whose writes need a slow machine no longer waits, and goes before the other bare majorities. The change of heir has only a pure test, and its gain is not measured.

## On a small real fleet

Sixteen clusters ran on 18 simulated machines and eight cores of a crowded host, with a scheduler of one call a second. A zone died, and six clusters lost their quorum. Two machines were then stopped for 40% of the time, for up to 1.2 s at once, one after the other. A third was stopped for 60% of the time, for up to 0.3 s. Each build ran once, with the same seed. The later one also had other changes of that hour.

| | before | after, f59cbf14 |
| --- | --- | --- |
| Needless recoveries | 7, so the run failed | 0 |
| Acknowledged writes that were lost | 0 | 0 |
| The longest wait in all of a cluster that lost quorum, s | 4.5 | 4.5 |
| The same for one that kept it, s | 8.8 | **16.2** |

**The needless recoveries had an upside.** They took clusters off the starved voter. A bare majority now waits through each of its stops until it has a third voter. Two such clusters had their dead voter's volume detached 16 and 18 s after the fault, and the others after 34 s or more. So this change makes runs valid, and does not by itself bring the later waits down. To leave a voter that is known to be slow, on purpose and by a hot recovery, is the option that is left. We have not built it.

That run showed one more fault. A machine that was silent for a moment lost its verdict, so the most starved machine was slow for only 4 s at a time. A verdict now outlasts a silence of 30 s.

A lone voter's real death took 2.6, 3.4 and 3.4 s, and 2.6 s in one run before the change, all at a load of over 200 on 32 cores. On a quiet host it had taken 1.7 to 2.2 s, and we expect about 0.8 s more there. The deaths of one machine, a keeper, most of a zone and a whole zone took as long as before, and so did a slow disk, in one run of each build.

## A verdict that fed itself

After an agent's restart, two operators once called its machine lost four times a second for 49 s. Its reports arrived, and its beats did not, so each gap between two reports was a new silence. We infer that the beats stayed away because their link is reopened only while the machine is heard, on a timer with the reports' own period. A machine whose reports have outlasted its beats is now no longer watched.
