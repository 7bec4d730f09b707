# Placing by bytes

**Problem.** Placement counted volumes. A drain copied 367 MB onto a disk of 300 MB again and again, and crashed a neighbour. A cluster whose new member
was seated on a full machine still had two voters after 120 s. It now has three after 13 s, as with no full disk.

**What is known.** Agents report free disk and memory. That is too little by itself: a copy may wait minutes for its turn, while its machine looks empty. So each operator
books what every cluster's joiners have yet to receive, from the records. Bookings in the ledger would be exact, but every placement would then contend for a machine's row.
Two clusters can still choose the last room at once. The receiver then stops before the disk is full, and the planner gives that member up.

**A machine that fails.** A setback on the cluster's record would have each of hundreds of clusters find the same broken machine for itself. The operator instead counts the failed calls for each machine,
and passes it over for all. A cluster whose layout named a machine with a read-only disk was healthy after 3.6 s.

**Ranking.** In `placeStorm`, 4,000 clusters choose among 1,000 machines in three zones, from a view that is renewed after every 200. The figure is the GiB that the busiest machine receives, as a mean of six seeds.

| option | all of 2 to 8 GiB (mean 20) | one in four that large (mean 5) |
| --- | --- | --- |
| By count, as before | 49 | 25 |
| By bytes too, comparing 32 machines a zone | 59 | 21 |
| The same, with a blur that grows with the copy | 38 | 19 |
| **By bytes too, comparing 3 machines a zone for a large copy** | 40 | 17 |

I expected bytes to help by themselves, and with even sizes they did harm. They set the loads further apart than the blur, so everyone with the same stale view picked the same few machines.
At first each 512 MiB weighed as much as a member, and one seed gave 89. A larger blur cures that, but it also drowns out how full a disk is: an 8 GiB copy no longer preferred a nearly empty machine to a half-full one.
Few choices keep that preference. Where all the machines are in one zone the gain is smaller: none with even sizes, and from 26 to 20 with uneven ones.

**Cost.** A choice among 32 machines a zone takes 37 µs. In `requorum sim model`, with 4,000 clusters on 1,008 machines, the bookings took 2.3% of an operator's CPU at rest, or 0.008 cores.
In the five seconds after the fault, bookings and placement took under 0.5%.

**Memory is an estimate,** an eighth of the database, and large values need far less. So it refuses only what can wait, and never holds up a recovery.

## Seats that settle before a volume is made

**Problem.** In [the run with real sizes](where-the-time-goes-in-0.1.md), 42 new members were placed within two seconds. Two machines received 18.9 GB and three received nothing, against a mean of 6.5 GB. Full size took 220 s, where even placement needed 86. One of those disks went into its reserve, and a healthy cluster there refused puts for 281 s.

There were four causes, and the run had suggested only the first.

1. Clusters that choose within one count of the bookings can't see each other.
2. A member was booked only once its volume existed. While its `create` waited in a queue, it was booked on the machine "".
3. The blur was up to 8 units of load, and a unit was 2 GiB. It hid 16 GiB of bookings.
4. Every cluster that lacked a voter could take three quarters of a disk's reserve, and a tenant that has grown is stopped as soon as any of the reserve is in use.

**The model.** `storm_test.go` in `core/plan` runs the real planner and the real bookings. All clusters that wait take one pass from the same count, which is the worst case for a herd. "Few large" is the run above: 5 copies of 10 GiB and 51 of 2.5 GiB on 30 machines, over 40 seeds. "Harborline" is 5,600 copies of 2 to 8 GiB on 666 machines. In "lopsided", four in five of those must go to one of the two zones. The figure is what the busiest machine receives, over a lower bound: the mean, or the largest copy. The old code gives 1.74 for "few large", and the real run gave 1.75, so the model shows the real fault.

| option | few large, mean (worst) | harborline | lopsided | writes of a seat for each member, in harborline |
| --- | --- | --- | --- | --- |
| Release 0.1 | 1.74 (2.50) | 2.30 | 1.72 | 1 |
| Seats settle. Each takes the best of 3 machines a zone | 1.19 (1.25) | 1.66 | | 5 |
| The best of 8 | 1.17 (1.25) | 1.25 | | 14 |
| The best of 32 | 1.12 (1.25) | 1.06 | | 49 |
| Any of 8 that keeps to its own zone's mean plus an eighth. Moves stay in the zone | 1.31 (1.50) | 1.41 | | 1.8 |
| The same with the whole fleet's mean, and moves between zones | 1.17 (1.25) | 1.23 | 1.12, with 6.5 writes | 1.9 |
| **The same with the mean of the zones that the member may go to** | **1.17 (1.25)** | **1.22** | **1.24,** with 1.6 writes | **1.9** |

The first and the last row are means of three seeds at full size, as are the three "best of" rows. The other two are of one.

**Why this one.** Looking for the very best machine makes a herd. All that see the same count pick the same few machines, one stays on each, and the rest pick again. It ends well, but only after 134 counts and 274,000 writes. A member that accepts any machine which is good enough picks nearly at random among those, and the storm settles in 15 counts.

No timer and no new field were needed. The ledger orders all records, so a count that has a member's own seat has every earlier seat too, whichever operator wrote it. The operator wakes a cluster when its seat first appears in a count. That delays a large member's `create` by one count, which is 250 ms unless the fleet is very busy, and its copy takes 20 s or more. Small members, new clusters and clusters that are down don't wait.

**Wrong guess.** When the deadline gave 1.41, I blamed the sample of 32 machines. The exact mean gave the same. A deadline for each zone makes the fuller zone look as good as the emptier one, and a spread cluster that has lost a zone always has two to choose from.

**Not built.**

- Exact bookings in the ledger, as above: every placement would contend for a machine's row.
- Moving a joiner after its volume is made. It would also mend a machine that turns out slow, but each move costs three scheduler calls, at 50 a second for the whole fleet.
- Counting the sources' disks. A machine also sends only one large copy at a time, and nothing spreads that yet.

**The reserve.** It is now kept for clusters that are down or run on one database, and even those prefer a worse spread to taking it. The price is that a fleet with nothing but reserves left keeps some clusters at two voters of three, where it used to regrow them and stop other tenants. On tight disks the old code put 20 GiB on a machine with 14 GiB free, in the model. The new code never touches the reserve there.

**Small copies.** In the same run, half of all copies of 2 GB waited over 13 s for their receiver, and the last four waited 127 to 166 s behind one of 10.8 GB. Even placement is the cure for those. Letting them go first would delay the largest copy at both of its ends, and that one decides when the repair ends. A copy of under 256 MiB is different: it costs a large one two seconds at most. So those take turns of their own, and share the disk with the large one.
