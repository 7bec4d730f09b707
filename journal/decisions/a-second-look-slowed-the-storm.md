# What slowed the storm

**Problem.** With the one reconciler, the ledger's takeover and a lone voter's second mirror, the storm's p99 rose from 1.5 to 1.7 s to 2.1 to 2.2 s. Each change had been timed only in the model or on a busy host, where none showed that much.

| guess | test, one run each on a quiet host | verdict |
| --- | --- | --- |
| The second mirror | 2.3 s without it, and 2.1 s with it | Wrong |
| The ledger's writes now wait for its holders | In the model, closing and deciding each take about 80 ms more | A part at most |
| Something before the close | The first close was decided about 0.5 s after the machines were called silent | Most of it |

By reading, the cause is `hintsAtQuorum`. A look that took short cuts is repeated in full if a voter says that it has a leader and raises no alarm. An early look hears the survivor *before* its alarm, which then arrives in a report.
So a hot recovery looks again, and waits for the dead members.

**Fix.** The reported alarm counts too. In `storm-tenth` the generations then closed 1.04 s after their machines' last report. The whole storm was not timed with this change alone,
since verdicts on zones came in at the same time.

**What it uncovered.** The draws moved, and seed 269 ended blocked with "the tail could not be relayed". A reconciler took a sealed mirror's testimony for final. The keeper's disk was then put back,
the next generation was decided on the old testimony, and its source waited out ever longer turns for entries that were gone. A failed relay now has the keepers asked again, and an answer that lacks
the stretch closes the generation at once.
