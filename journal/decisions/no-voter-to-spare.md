# The tail on starved hosts: who a write waits for

**The problem.** [A quarter of the fleet](a-quarter-on-starved-hosts.md) had a p99 of 0.74 s for its first outage, and 2.1 s with later waits. The targets are 0.4 and 0.6 s. A probe counts as a later wait from 0.25 s, so one is enough to miss the second target, and fewer than one cluster in a hundred may have any. Five in a hundred did.

A write waits for every machine that it can't do without. A recovered cluster has three of those while it has one voter, and four while it has two, since each voter is mirrored. So the changes below take machines out of that set, choose better ones for it, or end it sooner. **None of them changes a safety rule, and together they do not meet the targets on starved hosts.**

## Our first guess was half wrong

We had inferred that the waits were those of clusters with no voter to spare. An eighth of the fleet then ran with marks on every slow call, with all of the changes below but those to followers and backlogs. Its median host lost 24% of its CPU, and the run was not valid.

- Of the time that clusters which had lost their quorum waited, 83% came when they had a voter to spare again, and 78% was of calls at a follower.
- The guess held for the clusters that kept their quorum. In the first 34 s, 80% of their waiting was with no voter to spare, and [about a quarter](where-the-fleet-breaks.md#the-later-waits) was for a mirror.
- Only 4% of the waiting came in the first 20 s. It began when the repair put members and mirrors on the starved hosts. We did not separate the starts of members from the steady work that follows them.

## What was built

| change | its gain by itself | how we know |
| --- | --- | --- |
| New mirrors, standbys and urgent members avoid unsteady machines | The chosen host is badly starved a seventh to a quarter as often in the next 15 s | A replay of two real runs, below |
| Only the members that give a cluster a voter to spare are urgent | In `harborline`, 825 moves come before the last third voter, where 1,575 did. At 50 a second that is 16 s in place of 31 | Counted, and not timed by itself |
| A recovered cluster with a voter on a slow machine goes first among those | Up to those 16 s for such a cluster | Only a test of the order |
| A second survivor on a slow machine becomes the third voter | No write needs that machine | Only tests. 1,800 seeds with machines called slow at random kept every promise |
| A will is made again when a standby's machine is slow | Not measured | |
| A follower leaves its clients to a leader that is twice as quick | It has them on a host that loses over half of its CPU for 0.3% of the time, against 3.0%. It gives them up in 114 clusters of 150, against 71 | Modelled hosts, for two minutes |
| The gateway is told who the heir is | About 100 ms for the two to four clusters of a storm whose clients were at the other survivor | [Measured before](later-waits-with-wills.md#the-first-outage), and not again by itself |
| One of only two voters keeps its clients through a stall | Calls are late where they failed | A test, and the count of cuts below |
| The word says where the standbys begin | Their backlog fell from 3.8 to 2.5 MiB in one drill, and from 9.3 to 2.7 in another | The sum over seven clusters, by the keeper's figure and by the word's. Both had the next change too |
| A busy log is archived for each MiB | The busiest cluster's backlog was 0.85 and 1.0 MiB, where it had been 1.9 | The same drills, and one before |

### Unsteady machines

A verdict of slowness moves work, so only one machine in ten may have one, and [it must be among the very worst](starved-hosts.md#half-of-the-machines-were-slow). But a new mirror costs no more on one machine than on another. So it can avoid a third of the fleet, and nothing ever moves for that.

That helps only if a host's past foretells its future. We replayed the withheld CPU of two real runs, each of 280 s. The hosts were ranked by that alone, since their waits were not recorded. The table has the share of half seconds in which a host lost half of its CPU or more.

| 42 hosts that lost 17% at the median | in the next 15 s | 15 to 30 s later | 60 to 120 s later |
| --- | --- | --- | --- |
| Any host | 8.1% | 7.6% | 7.2% |
| Not in the worst quarter of the last 15 s, as first built | 1.8% | 2.5% | 3.0% |
| The same of the last 45 s | 2.3% | 2.4% | 3.0% |
| The same of the last 5 s | 1.4% | 2.3% | 3.3% |
| **Not in the worst third of the last 5 s** | 1.1% | 2.0% | 3.1% |
| Not in the worst half of the last 5 s | 0.6% | 1.5% | 3.0% |

On 20 hosts that lost 24%, the chosen rule gave 4.8, 6.4 and 12% against 21, 21 and 20. The replay can't show that the work itself starves the hosts that get it, which is why we stopped at a third. It also shows that the choice wears off in a minute or two, so it does little for a standby that was made long before the fault.

### The follower

The gateway prefers the member outside the majority's zone, which is usually a follower. After the repair every cluster has such a member. It stepped aside only if a majority without it was four times as quick, as a leader must. Where many hosts are starved that is seldom so, and for a follower it was never needed: its clients wait for the leader in any case.

We first let any lag of 4 ms do. On a busy test host followers then stepped aside for noise, so the waits must now reach 16 ms. That cost little in the model, where it gave 0.3% in place of 0.2%.

The price is paid by a cluster whose only survivor is starved before its zone dies. Its clients are then more often in that zone, and must connect again.

### The late standby was its backlog

A standby must reach back to the archive before the generation opens. We timed each step of its link in a drill of seven clusters, on a busy host. The dial, the greeting and the proof took 0 to 16 ms. The alignment then took 5 ms for 11 KB, 14 to 17 ms for 0.7 MB, and 56 to 63 ms for 2 MB. So the late ones were simply the busiest clusters.

The backlog had two parts. The archive is up to 7 s or 4 MiB behind. And a keeper asks the ledger where to begin only every 10 s, so its figure was that much older again. The word now has the figure, which the operator works out with the same function. And the leader also archives when the store lacks 1 MiB. That adds up to one object a second for a cluster that writes over 150 KB/s, and none for the others.

Our first trace showed backlogs of 25 bytes, and we feared that the mirrors did not reach the archive at all. The trace had read a variable that the link goes on to reuse.

## The moves of clients do more good than harm

One starved storm had [moved clients 121 times, where release 0.1 did once](later-waits-with-wills.md#whole-storms-against-release-01), and had failed far more requests. We laid each move on real hosts beside its cluster's probes, leaving out the fault itself.

| the eighth, until 30 s after the fault | moves | late probes in the 3 s before | in the 3 s after | failed probes in the next 8 s |
| --- | --- | --- | --- | --- |
| The member said that it was slow, and asked its clients to dial again | 112 | 27 | 6 | 1 |
| It was taken for dead, and they were cut off | 5 | 0 | 0 | 4 |

Over the whole of that run, which had 193 needless recoveries, the first row is 1,339, 325, 151 and 21. Some of the fall would have come with no move, since a stall ends by itself. But the graceful moves fail next to nothing, so they stay. **The cuts are what does harm.** We removed those that can gain nothing, where the silent member is one of two. We did not repeat the storm on one starved disk with the moves turned off, so its 9,244 failed requests are still put down to the jam only by inference.

## What was not built

| option | why not |
| --- | --- |
| Leave a starved voter by a hot recovery | It costs a generation and fails writes, a verdict takes 2 s, and the cluster is then a lone voter for longer. Most waits of recovered clusters came when they had a voter to spare |
| Move a mirror for its own late saves, whatever the cap on slow machines | It is the largest part for clusters that keep their quorum. But mirrors that never stopped moving have already spoiled one full run |
| Move a mirror from a leader to a follower | About 5 of 56 waits were for the mirror of a leader with a voter to spare. It would follow every election |
| A lone voter waits for either of its two mirrors | Neither would then be evidence by itself |
| Send the backlog while the zone is only in doubt | A standby that has taken a save is no longer proof that the heir never opened |

## What stands in the way

A write still waits for one stop of the leader's host, of a lone survivor's, or of a keeper's that was steady when it was chosen. No graceful move can shorten a stop that has begun. On hosts that stop for 0.25 s or more, over one cluster in a hundred meets one in a repair of minutes.
