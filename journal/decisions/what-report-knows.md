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
