# Counting the checker's excuses

**Problem.** The seeded simulation lets a run pass where a limit of the promises applies, such as rule 7's window. A change that made such a case common would pass too.

**Decision.** Each excuse comes last in its check, so it is counted only where the check would have failed, and once in a run. Each kind of run has a bound for each excuse, on the seeds that begin at 1.
Exact counts would fail on every change that moves the draws, so a bound is about twice the count, and six runs more.

**Not counted.** Conditions that say whether a check applies at all, such as which volumes a blocked cluster could have used, or the checks of a certificate that a forgetful ledger puts off until the opening.
