# What slowed the storm

**Problem.** With the one reconciler, the ledger's takeover and a lone voter's second mirror, the storm's p99 rose from 1.5 to 1.7 s to 2.1 to 2.2 s. Each change had been timed only in the model or on a busy host, where none showed that much.

| guess | test, one run each on a quiet host | verdict |
| --- | --- | --- |
| The second mirror | 2.3 s without it, and 2.1 s with it | Wrong |
| The ledger's writes now wait for its holders | In the model, closing and deciding each take about 80 ms more | A part at most |
| Something before the close | The first close was decided about 0.5 s after the machines were called silent | Most of it |

By reading, the cause is `hintsAtQuorum`. A look that took short cuts is repeated in full if a voter says that it has a leader and raises no alarm. An early look hears the survivor *before* its alarm, which then arrives in a report.
So a hot recovery looks again, and waits for the dead members.

The likely fix is to count the reported alarm too: `l.seen.Volumes[q.volume].Alarm`. It is not in, and not measured: its three runs met an overloaded host, and timed out. With it the draws move, and seed 269 ends blocked with "the tail could not be relayed", which needs explaining first.
