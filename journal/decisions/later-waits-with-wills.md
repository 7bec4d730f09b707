# Later waits in the storm, with wills

**This is open.** Wills made the storm's first outage shorter. But the main number counts later waits too, and those seem to have grown. Many changes landed together: wills, the disk's budget, logs that are written ahead, slow machines, early elections and repairs within the headroom. We have not found which one matters, if any does.

## What was measured

A shortened storm ran in turn on commit 2606dc8d and on a build with all of those changes. Its scheduler made 25 calls a second in place of 5, and it was ended before the repair was, so no run is valid. A first pair is left out, since its VM was starved. No write was lost.

| p99, ms | 2606dc8d | with the changes |
| --- | --- | --- |
| Lost quorum, first outage | 502, 492 | 316, 386 |
| Lost quorum, with later waits | 2,379, 492 | 1,089, 889 |
| Kept quorum, with later waits | 5,794, 288 | 6,717, 10,853 |

Then the whole storm ran on another VM, whose one disk was about 80% busy before the fault.

| build | run |
| --- | --- |
| With the changes | Writes took 1.5 s before the fault, and stayed slow for four minutes. Two clusters were recovered needlessly. The host withheld 7 to 12% of the CPU. No write was lost |
| With the changes | Slow before the fault and in the repair, and ended at its limit of 135 s |
| 2606dc8d | Valid. The p99 was 0.89 s, of which 0.62 s was the first outage. The host withheld 1% |

Short runs with no fault showed the same jam once, while 1.8 cores were withheld. The members and their clients then used 22 cores. With at most 0.2 cores withheld, three runs did not jam, and the one that was metered used 13.6 cores and 19,400 write requests a second. Commit 2606dc8d used 13.3 cores and 19,900 requests, and did not jam in its one run with 2.1 cores withheld.

So the cost at rest has not changed. The fleet seems to tip over more easily, or to come back less easily.

## What was tried

- **Logs that are written ahead** were the first guess, since the jam begins with the traffic, and this file system has no journal to gain from them. Builds with and without them ran in turn, but the host was calm then, and neither jammed.
- **Commits every 30 s** were suspected for one stall, and had been taken out before all of these runs.

## What to try next

Take CPU from the host on purpose, so that the jam can be had at will, and bisect. Look first at whatever adds work when a machine is slow: members that step aside, the gateway's moves of clients (531 in the first run), early elections, overdue mirrors, and polls that ask a second time.
