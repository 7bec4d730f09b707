# Counting the checker's excuses

**Problem.** The seeded simulation lets a run pass where a limit of the promises applies, such as rule 7's window. A change that made such a case common would pass too.

**Decision.** Each excuse comes last in its check, so it is counted only where the check would have failed, and once in a run. The ordinary runs, the disasters, the chronic faults and three aimed blows have a bound for each excuse, on the seeds that begin at 1.
Exact counts would fail on every change that moves the draws, so a bound is up to about twice the count, and eight runs more.

**Not counted.** Conditions that say whether a check applies at all, such as which volumes a blocked cluster could have used, or the checks of a certificate that a forgetful ledger puts off until the opening.

**The commonest.** Of 5,000 disasters, 707 left no copy at all, and 25 ended with an old ledger that nothing in reach showed. Of 20,000 ordinary runs, 368 had a start that only another operator knew of, and 4 lost an entry in rule 7's window.

## Two checks that asked too much

A change to the planner moved the draws, and two disasters then failed.

| seed | what happened | now |
| --- | --- | --- |
| 4662 | A volume was swapped for another tenant's after its agent had cleared it, 3 ms before the call to the scheduler. Nothing can check later than that | Excused and counted, if the agent saw the cluster's own data within the last second |
| 3541 | The ledger went back with all its floors to before an opening, and that generation's only volume was swapped away. The old ledger abandoned it, and discarded its mirror | That decision already ended a run as a limit, but its discards were checked first. They are now checked after |

Both excuses have since been removed, with fixes for [the swap](../bugs/a-swap-just-before-a-deletion.md) and [the mirror](../bugs/an-old-ledger-discarded-a-mirror.md).

The second mirror was discarded unread. Reading it would not have helped, since testimony does not tell a tenant's write from the entries of a generation that never opened.
