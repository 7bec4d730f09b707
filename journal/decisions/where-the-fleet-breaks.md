# Where the fleet breaks, and whom its later waits are for

**The questions, written before the runs.** [The last quarter](a-quarter-on-starved-hosts.md) had a p99 of 2.1 s, of which 1.4 s were later waits that we could not explain. Which host, and which step of a write, is each of those waits for? And how much traffic does the fleet carry, what breaks first, and what does a zone's loss cost at 70% of that? One host can't say, since its one disk and its cores are the limit there, and no neighbour starves one of its machines and not the others. A quarter of `harborline` has as many members on each host as the whole, and is the smallest fleet with enough hosts for a few to be starved. A rehearsal on a few small hosts first tries the scripts.

We spoiled the quarter ourselves, so the answers come from an eighth: 499 clusters on 120 machines, on 40 VMs with 294 cores. Each host had about as many members as a surviving host of the whole fleet has, and probes came once a second, as they do there. Traffic passed through tunnels on the VMs' own cores. All the runs took 172 core-hours. **None of them is a valid run of the fault,** and no checked history lost a write.

## Matching a wait to a host

We added timers to a copy of the source. When a write is 180 ms old, its member logs its role, each voter's progress and each mirror's wait. It also logs each save and each mirror's answer that takes over 100 ms. Every host records its withheld CPU ten times a second. A late probe is then matched to the step that its member was waiting for. Where two hosts could be at fault, the more starved one is blamed, so the shares of the steps are surer than the names of the hosts.

Two mistakes cost us:

- **The first timers wrote to a file of their own.** An agent kills a member that has a file open for writing outside its volume, so it killed each member that had logged a slow write, 1,017 times. That brought 14 needless recoveries, and wasted the quarter's 94 core-hours. The rehearsal had been too calm to log much, and we had not read its agents' logs.
- **We first blamed the keeper for every late mirror,** which gave mirrors 53% of the waiting. A starved member also sees its mirror as late. The true share was about half of that.

## The later waits

This run had seed 855, and the first changes of [the work on the tail](no-voter-to-spare.md). Its median surviving host lost 24% of its CPU, and 9 of 20 lost over 30%. The table ends 34 s after the fault, when a false verdict spoiled the rest.

| share of the time | lost quorum: 20 waits, 8 s | kept quorum: 403 waits, 148 s |
| --- | --- | --- |
| The leader's host | 15% | 44% |
| A mirror's keeper | 30% | 27% |
| A follower that the quorum needed | 4% | 21% |
| The follower that the client called | 48% | 5% |
| The client's own host, an election, or not matched | 3% | 3% |
| That host lost over 30% of its CPU at the time | 100% | 97% |
| The cluster had no voter to spare | 14% | 80% |

So nearly every wait is for a starved host, and each role on a write's path has its part. In [the whole fleet](the-whole-fleet-with-wills.md#d-why-the-last-were-last), on later code and calmer hosts, keepers had 2 to 3%.

## Starved hosts passed for a sick network

In that run two racks, and then a whole zone, were judged sick. The operators made 193 needless recoveries to leave them. [An echo](leaving-a-sick-zone.md) leaves out the time for which a process kept it, by asking the kernel when it arrived. But a hypervisor stops the kernel too. The racks' four hosts had lost 50 to 65% of their CPU. For the zone it was enough that the one operator outside it had lost half.

These are pings between neighbours, in this run and the spoiled quarter.

| CPU withheld from the more starved end | pings | over 80 ms | over 200 ms | over 400 ms |
| --- | --- | --- | --- | --- |
| Under 20% | 228,500 | 0.02% | 0 | 0 |
| 20 to 30% | 158,600 | 0.13% | 0.01% | 0 |
| 30 to 40% | 147,600 | 0.39% | 0.01% | 0 |
| 40 to 50% | 115,100 | 0.94% | 0.05% | 0 |
| 50 to 60% | 111,600 | 2.8% | 0.21% | 0.02% |
| 60 to 70% | 74,000 | 6.4% | 0.69% | 0.18% |

A place is sick when 2% of its echoes are 75 ms late, so any that loses half of its CPU was.

| option | verdict |
| --- | --- |
| Count no echo while either end is starved | On such a site a bad network would never be found |
| Allow more delay in proportion to the withheld share | Enough at 60% makes a calm host at 10% far too lenient, where the table shows no need |
| **Allow a second times the square of the share** | Chosen. That is 10 ms at 10% and 360 ms at 60%. A lost echo still counts |

The price is that a steady delay of under about 0.4 s goes unseen in a zone that is starved by 60%. A second fault helped the zone's verdict: the operator's view listed that zone as both well and poor, and so counted as a witness. Both are fixed in 5459d8f9. Neither later run had such a verdict, but their hosts were calmer, so only a modelled test shows the fix at work.

## Mirrors never all stand still

In the spoiled quarter, two of eight shards had not settled after 290 s. A shard needed one look at which none of its clusters had a mirror or will on the move, and 25 of the 1,002 had at the last look. Another machine turned slow every several seconds, and mirrors leave those by design. Our timers' kills may have added to that. A shard now needs to see each cluster so, but not all at once. A review judged that a lighter check, since mirrors that never stop moving pass it more easily. So a drill with no shards keeps the old one.

## Where it breaks

The traffic rose every 12 s, with seed 856, on code near 5459d8f9. No cluster is sent more than 500 writes a second. The table leaves out the tenth of the writes that go to members' own addresses.

| writes offered a second | as a multiple of `harborline`'s | failed | clusters with failures | p50 and p99, ms | CPU not idle: the median host and the busiest |
| --- | --- | --- | --- | --- | --- |
| 3,750 | 1 | 0 | 0 | 18, 108 | 50%, 81% |
| 6,000 | 1.6 | 0 | 0 | 18, 108 | 57%, 84% |
| 8,000 | 2.1 | 0.01% | 2 | 22, 169 | 61%, 90% |
| 10,000 | 2.7 | 0 | 0 | 22, 135 | 66%, 88% |
| 13,000 | 3.5 | 0 | 0 | 28, 169 | 73%, 94% |
| **16,000** | **4.3** | **1.0%** | 1 | 44, failed | 78%, 90% |
| 20,000 | 5.3 | 1.4% | 5 | 44, failed | 79%, 92% |
| 25,000 | 6.7 | 3.7% | 19 | 86, failed | 85%, 96% |

"Not idle" includes what was withheld, which fell from 17% to about 7% at the median. Times are rounded up by at most a quarter.

**What broke first was the members' CPU, under the busiest tenants.** One cluster with 500 writes a second had a member on a host with 12% idle and 24% withheld. It refused about a third of its writes as too many, and no other cluster lost any. More such clusters followed. Nothing collapsed: at the top, 96% of the writes were still acknowledged, no cluster was recovered, and failures ended within 6 s of the load's return to normal. The gateways' hosts were at 60%, the store's at about 40%, and the operators' load did not rise. None of 1,113,030 acknowledged writes was lost.

## A zone dies at 70% of that

The same fleet then took 11,000 writes a second, with seed 857. Its median surviving host lost 3 to 5% of its CPU, but one operator's lost 67% during the outage.

| seconds: p50 / p99 / last | in all | first outage |
| --- | --- | --- |
| Lost quorum (75) | 0.62 / 3.5 / 3.5 | 0.61 / 1.8 / 1.8 |
| Kept quorum (424) | 0.38 / 3.4 / 40.5 | 0.35 / 0.93 / 27.9 |

No cluster was recovered needlessly, and none of 1,764,114 acknowledged writes was lost. The verdict took 324 ms, which we put down to the starved operator. In the repair the median surviving host had 25% idle, and the write p99 rose from 76 to 407 ms. Only a quarter of the later waiting of those that kept quorum was for a host that lost over 30%, so here the load itself made most of it.

**The run is not valid.** To stay within our budget we allowed 150 s for the repair, where the scenario allows seven minutes, and 15 clusters of five then still lacked one voter.
