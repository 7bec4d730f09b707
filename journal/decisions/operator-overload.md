# An operator that is short of CPU must not blame the fleet

This is from before hot recovery. [One look for a whole recovery](no-look-between-steps.md) says which of these mechanisms are gone.

All figures are modelled: `requorum sim model`, with three real operators and the model on the same 8
cores of a shared 32-core VM. The model takes 2 to 3 of them, so the operators are tighter than they
would be on machines of their own. That is how the fault was found.

## The collapse

The first run, with 4,000 clusters, forced 470 that had a quorum, and its view was 22 s old before
anything had been killed. The second never became healthy. A late report made a cluster look down,
each such cluster got a look of about ten calls with no bound, the looks made more reports late, probes
timed out, and live machines were called silent. Nothing was unsafe, and all of it was needless.

| Change, each on top of the last | Time to writable, p99 | Forced | Live machines called silent |
| --- | --- | --- | --- |
| None | 32.0 s | 470 | not counted |
| At most 64 urgent looks; an election is not urgent; no look for a report that is only late | 19.8 s | 7 | 300 |
| Silence is judged against twice the longest recent gap of a live machine | 20.5 s | 0 | 0 |

The allowance is zero in calm times, so a zone loss is noticed as early as before.

## What else was tried

| Change | Result | Kept |
| --- | --- | --- |
| The ledger no longer copies an emptied map on each call (a tenth of the CPU) | 10,000 clusters: p99 54 s twice before, 32 and 38 s after | Yes |
| Hints packed, not JSON objects | Healthy operator: 1.04 to 1.09 cores before, 0.93 to 0.97 after; at 10,000 clusters 1.41 to 1.55, and 1.21 to 1.26. No gain in time to writable | Yes |
| A look every 2 s, not 0.5 s, at a cluster that waits for the scheduler | 10,000 clusters: 42.9 s before, 45.8 s after | No |

The guess was that JSON was most of a healthy operator's work. It was a quarter; much of the rest is the
cost of 4,000 HTTP/2 calls a second. Runs differ more with the VM's other load than with these changes.

## Why the model uses real sockets

Calling the operator's handlers in one process would have reached 40,000 clusters, and hidden TLS,
HTTP/2 and the collapse itself. The price was that it couldn't run that size: 10,000 machines need
111,000 open files against a limit of 20,000, and on 1,008 larger machines neither 20,000 nor 40,000
clusters became healthy in 70 s.

[Streams](report-streams.md), [fewer looks](fewer-looks.md) and [a model in several processes](tenfold.md) came later.
