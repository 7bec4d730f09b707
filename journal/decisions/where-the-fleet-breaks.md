# Where the fleet breaks, and whom its later waits are for

**The questions, written before the runs.** [The last quarter](a-quarter-on-starved-hosts.md) had a p99 of 2.1 s, of which 1.4 s were later waits that we could not explain. Which host, and which step of a write, is each of those waits for? And how much traffic does the fleet carry, what breaks first, and what does a zone's loss cost at 70% of that? One host can't say, since its one disk and its cores are the limit there, and no neighbour starves one of its machines and not the others. A quarter of `harborline` has as many members on each host as the whole, and is the smallest fleet with enough hosts for a few to be starved. A rehearsal on a few small hosts first tries the scripts.
