# The whole fleet, with wills

**The question, written before the run.** `harborline` has never had a valid run with wills. [The last try](where-the-time-goes-with-wills.md) had needless recoveries, and its mirrors never stopped moving. [A quarter](a-quarter-on-starved-hosts.md) has neither, but its operators, its ledger and its scheduler have only a quarter of their load. Is a run of all 4,000 clusters valid, what is its p99 against the target of 0.6 s, and where does the time go? No smaller fleet can say.

We call it off if the traffic has not begun 11 minutes after the hosts were asked for, and give them back after 19 minutes in any case. If time is left, we then ask how many false verdicts `suspectAfter: 60ms` brings on the same hosts.
