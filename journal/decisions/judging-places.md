# Judging racks and zones

**Problem.** In `storm` a cluster that lost its quorum was writable after 1.4 to 1.5 s, and the operators' own stages showed that 1.1 s of that was waiting:
for a survivor's alarm, for the ledger's election and for the dead operator's share. The clusters that lost only a leader waited as long.
The work itself needs about 80 ms. But people raise etcd's time-outs because processes and networks stall, so a quicker detector must not take a stall for a death.

**The limit.** A place may stall for 100 ms at no cost, so none can be given up sooner. Add the gap between two beats and some slack, and that is 150 ms.

## What to judge

A first trial on 9e8158b counted 50 ms silences that two operators agreed on, in 30 s of each disturbance:

| | one machine, plain timer | a zone, plain timer | a zone, timed by the others' beats |
| --- | --- | --- | --- |
| 136 stops of single processes | 92 | 0 | 0 |
| 32 busy loops on four cores | 1,134 | 108 | 0 |

Dividing every constant by five lost too. It recovered in 304 ms, but 37 stalls of a machine cost 38 elections, and members used 35% more CPU.
So only a whole place is judged quickly, and only while the rest of the fleet is heard on time.

## How beats travel

| option | for | against |
| --- | --- | --- |
| UDP with a MAC | No retransmission holds a beat up | Keys to hand out, replays to refuse, and a new port in every firewall and network policy |
| Quicker reports on the agent's line | Nothing new | A beat waits behind frames of up to 1 MB, and every machine would pay |
| **One byte on a TLS link of its own, from three machines of each rack** | The agent's port and certificates. 67 beats a second for a rack of any size | Lost packets hold beats up, so a sick zone gets no quick verdict |

The other machines of a rack still count: any one's report speaks for it. At 1,008 machines in racks of 16 an operator reads 4,200 beats a second. On our busy host, what that costs was lost in the noise between runs.

## How the verdict travels

| option | against |
| --- | --- |
| Send every machine the list of the fallen | 3,300 names to each of 6,600 machines |
| Send the places' names, and have everyone keep the topology | The same square, at each change of the fleet. Members know their peers only by address |
| **Tell each agent only which peers and keepers of its own members are down** | An operator must walk its records, which it has in memory |

A gateway needs no line to the operators. It already follows each member, so the survivors tell it. Nothing takes a word back:
a member drops it as soon as it hears the peer, and after 2 s in any case.

## What we got wrong

- **Counting time by the others' beats was not enough for a starved host.** In a model where each agent waits its turn for 120 ms on average, zones of two had 36 false verdicts
  in two minutes, and zones of three had 7. Doubling the wait after each false verdict would have let jitter slow the next real death. What marks a starved host is machines that are late
  *each by itself*, so only that stretches the wait. The model then had none. A real fleet on two cores, beside 60 busy loops, had none even before.
  At first we stretched the wait for every place. But a busy operator reads beats late too, and a modelled zone of 336 machines then fell after 0.8 s. So many are never late together by chance,
  so only small places are stretched now, and that zone fell after 0.18 s.
- **A large zone falls in pieces,** 9 ms apart in one storm. Members kept the last word that they got, which was sometimes the first rack's, and 12 of 60 clusters waited the full second. Words are now joined.
- **Asking a resting peer after the verdict** added 20 ms to everything, and gave a live peer only those 20 ms. Members now ask 50 ms before it.
- **Backing off by the time since the verdict** punished a voter for having waited for a dead keeper. On two zones one lost round then cost 0.7 s. It now backs off by rounds.
- **An old alarm bore out a new verdict.** The seeds stalled only a place's agents, beside a voter that had long been cut off, and a generation with a quorum was closed. Such an alarm now costs a second look.
  If both happen within half a second, no report can tell that from a death. Asking the leader itself would put a handshake before each of 600 recoveries, so that case costs a generation.

The survivors of a lost leader don't ask each other who is fittest, as they do after a time-out, since each question may need a handshake. They ask for pre-votes in the order of their IDs,
and make way for a fresher log. A transfer's `MsgTimeoutNow` would be quicker, but one mistaken member could then depose a leader.

## What it gains

Eight clusters, with disks in memory, on a shared 32-core host. One run each.

| change | lost quorum | lost leader |
| --- | --- | --- |
| Verdicts alone, 86787f8: the operators' stages, and the quickest client | 0.25 s | 0.16 s |
| The same, for clients that were connected to a dead member | 0.84 s | 0.84 s |
| With gateways that heed them, 5f8f53c: clusters of three | 0.29 s | 0.18 s |

A leader whose process was killed was followed by a write in 26 ms.

## What it does not reach

The target was a p99 of 0.3 s. Small fleets meet it, and the storms don't. These are two runs of each on a quiet 32-core AMD EPYC host, at 99c3cd44 and a12c90fa,
with the fault at 8 s and no wait for full size.

| p99 time to writable | lost quorum | kept quorum |
| --- | --- | --- |
| `storm` | 0.54, 0.82 s | 0.33, 0.34 s |
| `storm-zonal` | 0.89, 1.2 s | 0.35, 0.42 s |
| `two-zones` | 0.59, 0.87 s | 0.61, 0.79 s |

Half of the 60 generations were chosen for closing within 30 to 50 ms of the verdict. The stages after that took another 0.25 to 0.45 s, against 0.07 s in a fleet of eight.
So what is left is no wait for suspicion. It is 60 recoveries and as many elections on one host's processors and disk.
