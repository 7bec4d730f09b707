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
