# From a verdict to wills in effect

## The problem

In [the full run with wills](where-the-time-goes-with-wills.md), the step from the verdict to a will's being in effect took 184 ms of 542. It is one small write, and had taken 23 ms with 40 clusters. One operator's two writes returned after 240 and 130 ms, with CPU to spare. The zone had fallen in seven pieces, and its last two racks 140 ms after the others. That run's logs had no times from inside the writes, so what follows are causes that we could reproduce. We can't say which of them that run met.

**Our first guess was wrong.** We looked for work that grows with the fleet, such as applying the verdict to 4,000 records. In a traced run of the model with 4,000 clusters, the write was committed on both replicas 26 ms after the verdict, with two operators on four cores. What a large fleet really brings is a round trip of 3 to 14 ms, many racks that fall apart from each other, and a few beats that are always late.

## Three causes

The figures are from three real replicas and their holders in simulated time, so they have round trips and no CPU. A holder takes one round trip and 2 ms.

### The ledger's two survivors split their vote

One time in three, the ledger's leader dies with the zone. The two that are left campaign 10 ms apart by rank, counted from each one's own verdict. Their logs are equal, so each grants the other's pre-vote. If the second had its verdict a little sooner, or the round trip exceeds that gap, both stand in the same term. A member notices its rival and settles that at once. The ledger used the same `Succession` and never told it of a rival, so it waited out a round of 125 ms.

| round trip, ms | no split | second-ranked replica 10 to 25 ms early: before | now |
| --- | --- | --- | --- |
| 1 | 8 | 142 | 8 to 10 |
| 3 | 18 | 152 | 19 to 23 |
| 6 | 33 | 167 | 36 to 43 |
| 14 | 68 to 73 | 215 | 75 to 95 |

These are from the later replica's verdict until the cache shows the will in effect. With 14 ms, being 5 ms early was enough for a split, which now takes 100 ms.

The election also begins 57 ms sooner, when a place of the leader's zone comes into doubt and that operator has stopped answering. A pre-vote takes a majority, so one operator's doubt deposes nobody. This part has a test of its decision, and was not timed by itself.

### Each piece waited for every earlier one

Each operator asked for a verdict on each piece, all at once. They compare one key, so one wins in each round. Every loser then waited for the holders, and for its cache, before it tried again, and the winner was as likely to be the smallest piece as the latest.

| option | result |
| --- | --- |
| A key for each verdict, so that none conflicts | Not built. Every swap of a record compares the one key's revision, and pruning would need a second rule |
| One operator writes all verdicts | Not built. It needs an answer for when that one has just died |
| Wait longer for the rest of the zone | Every zone would pay for the most ragged one |
| **One write under way for each operator, which names all that has fallen, and builds on what is committed** | Built |

| six pieces 7 ms apart, from two operators: ms after the last | round trip 3 | 6 | 14 |
| --- | --- | --- | --- |
| Before | 15 | 45 | 142 |
| Now | 13 | 23 | 66 |

### A dead zone's racks made each other look like deafness

A judge counts a place's silence only while two thirds of the other beaters are on time. For a rack of a dead zone, the others include the rest of that zone. With three equal zones of 21 racks, that left room for two late beaters among 126. So if one machine of the zone lingered, and the zone could not be judged as a whole, each rack was counted only in the moments when the site was nearly perfect. That fits 19 racks falling over 37 ms. In the test, with one lingering machine and 4 of 48 beaters late, no rack was judged in time, and now all seven are. A rack whose zone is mostly silent is judged by the other zones alone.

We did not find why the last two racks were late. A verdict at 315 ms means that something in them was heard 165 ms after the fault, or that they were deaf for that long. A starved host may simply have killed its machines late.

## What was not built

- **The word by rack.** In the traced run, the last word went out 18 ms after the median one, with two operators on four shared cores. There is little to gain.
- **A verdict on the early word.** It would hide the whole write, which is about 20 ms with a round trip of 3. But a doubt is 93 ms of silence, and each false one would cost every exposed cluster its will. It needs the operators to agree on doubts first.
- **A second call to a holder that has one under way.** In the trace, three of eight holders were busy with an older offer. The other five were enough, and answered no sooner.

## The model

`sim model` now takes `--round-trip` and `--ragged`. On eight shared cores it can't time this step at full size. One process plays all 672 living machines, and verifies every word for each of them just when eight of them must answer as holders. In the traced run those answers took 200 ms, after a commit of 26. Two untraced runs took 850 ms before these changes and 1,140 ms after. So the model gives no figure for the change, and only many hosts can. A real holder is a member's host too, and is as busy with elections at that moment. That is the first thing to trace if the step is still long there.
