# Who times an outage

**Problem.** With two zones, the one with two operators died. Clusters were down for 4.5 minutes, and `report` said 0.9 s for one and
nothing for the others. It began its clock at an operator's first look, and there are no looks without a ledger.

| option | verdict |
| --- | --- |
| Each operator times it from the reports | A rescue of the ledger stops the operators, and they forget |
| Write each member's changes to the ledger | Thousands of writes in a storm, and none when they are needed |
| **Each agent reports its member's latest break** | Needs nothing else to be up. An outage is where all the voters' breaks overlap |

A member that is new on its machine has a break with no beginning. After a rolling replacement, an old restart of the last original
member then overlaps all the others', and looks like an outage. So a majority must also have come back together.

Breaks under 5 s are not recorded, or every election in a storm would cost a write. In the same fault, mended by `ledger rebuild` 48 s
later, `report` gave 56 and 57 s for the two clusters that needed a recovery, and 45 s for the one that ran out of its 5 s lease.

## Two wrong spans, and what it can't know

**Too short.** A trial gave 16 s for an outage of 17 minutes, which ended with a rebuild of the ledger and an override. The agents had the right start all along. But the planner used it only to move its own date earlier, and it keeps no date for a cluster that is held, since that may be serving. So the certificate had none, and `report` put the decision's time in its place. The agents' date now stands alone. The first guess, that the rebuild had lost the date, was wrong.

**Too long.** An outside check found outages of 7 to 18 s in which writes were acknowledged, some beginning exactly as a generation opened. An outage is the overlap of the present voters' breaks, and a member's time as a learner counted as a break. So once the survivor that had served alone was replaced, the others' wait to rejoin looked like an outage. An agent now reports a promotion as it does a member that it finds serving: that ends an outage, but shows none. On a local fleet, such a replacement turned an outage of 0.2 s into one of 10 s before the change, and left it at 0.2 s after it.

**Unknown.** If an operator has heard nothing of most voters, they could have served without the rest until any moment. The record and the certificate then say that the start is a guess, and `report` gives no length. To give the guess with a warning was rejected, since a script that adds up `seconds` for service credits would not see the warning.
