# The operators of a large fleet

**Problem.** In [the full fleet](the-real-sizes.md), 600 recoveries spent a second before their first write to the ledger. `tenfold` no longer reached its fault. And in a small, idle fleet
the three operators used more CPU than fifty members.

**The limit.** A verdict takes 0.15 s, and a lone recovery about 0.1 s more. Two operators with eight cores each then need 0.2 s for 600 recoveries at 5 ms each. So 0.6 s leaves room for no queue.

## Where the second went

| cause | how it showed | change |
| --- | --- | --- |
| A look kept its turn until its write had ended | Generations closed in waves of 64 | It gives the turn up before it writes. This had been tried, and taken out on the word of one noisy run |
| The first looks still took turns at their round trips | At 12,000 clusters on a busy host, the median one waited 330 ms for a turn that it used for 36 ms | A look that asks only agents yields at once |
| At each verdict, one operator took the other for dead | Its log shared the clusters among itself alone, twice. The other had been too busy to answer for 110 ms. With no majority left, it would also give up the ledger's election | An operator does not fall with a place if it is in another zone, or if its own finding made the verdict |
| Each operator told all 672 living machines, twice | The profile of that busy moment | Above 128 machines they share the telling. A machine that is missed waits for its own time-out |

We had blamed the wait for the zone's last rack. The logs show that the dead operator lost its share at the first verdict, so the rule for zones is as it was.
Nothing was committed until 0.74 s. The abandoned election is the likely cause, but the logs don't record elections.

| 600 of 4,000 modelled clusters, on a quiet host with 16 processors for the operators | p99, s | a resting operator, cores |
| --- | --- | --- |
| ddde32ba | 0.92, 0.82 | 0.99, 1.00 |
| With all but the second row, and the mended echo below | 0.78, 0.62, and 0.70 while profiled | 0.50, 0.55, 0.58 |

The rows were not timed alone. The full fleet went from 2.5 s to 1.6 s, with other changes too. Its operators' VMs then dropped packets in the burst of calls after the verdict, which freeing the turns can only have sharpened.

**The CPU of a recovery hardly moved.** The profile is flat: JSON is 13%, system calls 10%, collecting garbage 8%, planning 6% and surveys of the reports 5%. A record that was copied at each wake was 2%, and is no longer copied.
Reaching 3 ms probably needs a binary encoding of records and calls, which older releases could not read.

## Why `tenfold` never began

The guess was 41,000 beats a second. At 4,000 clusters the beats were only a tenth of a resting operator's profile. Two faults of the model were larger.

| cause | share | change |
| --- | --- | --- |
| A modelled agent has no socket whose kernel could date an echo, so it hung up, and each operator dialled again | Handshakes were 30% of a resting operator | The agent answers, and takes the blame for any delay. An operator backs off from one that keeps hanging up. The model's test counts handshakes at rest |
| 20,000 modelled listeners looked for revoked clients at one instant of each second, since a process's timers had been put on one beat | 35% of the model | The model makes no such check |
| Two loops read the clock and the settings for each cluster every second, to find the paused ones | 11% of an operator of 40,000, while it started | They test one pointer, in a list that needs no lock |

Our first mend of the echo counted the agent's delay as the network's. A starved model then had a sick zone, and 88 clusters were forced.

The beats did grow with the racks, so they were bounded too.

| option | beats a second, at 10,000 machines | verdict |
| --- | --- | --- |
| Three machines of every rack | 41,000 | Twice as many messages as the reports |
| One machine of every rack | 14,000 | One machine's stall would look like its rack's |
| Ask a rack when its reports pause | About 1,000 questions | A new call, and no quicker than the next row |
| **24 racks of a zone beat. Any other is down when three of its reports are overdue** | 4,800 | Nothing changes for a fleet of 1,000 machines, and a zone is judged as quickly at any size |
| Reports go only to a cluster's owner | | Each machine has clusters of every owner, so there would be as many. It would also widen rule 7's window |

Reports are a worse clock than beats. An operator can fall behind with them while it hears every beat, and the first version called living racks down in a starved model.
So no such silence counts while one rack in twenty is overdue, and the wait grows by the lateness that has lately been seen.

## A bound that gave way

`tenfold` then reached its fault, once, on a busy host at a92444e2. All 6,000 recovered, with **a p99 of 13.1 s**, and a resting operator used 2 cores. A second run, on a busier host, did not reach its fault.

One operator began no recovery for seven seconds. A turn among the recoveries ran out after 1 s, so 512 more began each second while about 300 ended. They outlasted their first look, and their second looks go before all others.
We had made that worse by raising the bound from 320. It is now 384, and a turn lasts 3 s.

With 12,000 clusters and four processors for the operators, that took the p99 from 6.2 to 4.7 s, and the CPU from 23 to 16 core-seconds, in one run each, side by side. It has not been timed at 40,000.

## An idle operator

Fleets of 50 members ran in pairs, side by side, on a busy host.

| change | three operators, millicores before and after |
| --- | --- |
| Echoes share a wake-up, and the judge is asked when a beat arrives and not by a timer | 206 and 213: nothing that we could measure |
| Those, and heartbeats between operators four times a second while nothing is amiss | 224 and 165 |

A place that misses one beat brings the quick heartbeats back before any verdict. An operator that dies alone loses its share up to 0.2 s later than it did.

What is left is the beats, the ledger's Raft and its holders, and Go's scheduler around each. An agent is the same: its beats, its look at each volume and its members' states. Slowing any of them would slow the notice of a failure, so agents cost what they did.

Both targets for CPU are still missed. In one run on a busy host the whole product used 0.63 of stock etcd's when idle, and 0.57 at the mean rate. The operators were 3.9 of its 11.1 millicores a member.
