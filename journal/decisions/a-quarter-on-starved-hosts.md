# A quarter of the fleet, after the work on starved hosts

**The question, written before the run.** [The last full run](where-the-time-goes-with-wills.md) was not valid: it had 27 needless recoveries, and its mirrors never stopped moving. [Both have been worked on](starved-hosts.md), with modelled hosts. Are they gone on real ones, is a run valid, and what is its p99 with later waits? One host can't say, since it has no neighbours that starve one machine and not the others. A quarter of `harborline`, with as many members on each host, is the most that the budget for hosts allows.
