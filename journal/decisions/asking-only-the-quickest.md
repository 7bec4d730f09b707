# Asking only the quickest voters

**The problem.** A read made every unmirrored voter sync a byte, though a majority proves it. A write asked every other voter for its mark, though one answer releases the reply. A machine's disk takes 3,000 requests a second for about 17 members, so each needless sync counts. A busy cluster also took 20 to 30% more CPU for each call than in release 0.1, and we suspected these questions, since all three members now ask them.

**The limit.** A read needs two syncs among three voters, and three among five. A write needs one question and one answer.

| option | verdict |
| --- | --- |
| Ask everyone | No call ever waits for one voter, and it is the most work |
| Ask the last winners, and give up on them after a fixed 50 ms, as a trial did | A slow voter adds 50 ms, and one that takes 40 ms is kept for good |
| Keep a running mean of each voter's times | A voter that is never asked has no times, so it needs the next row's probes as well |
| **Ask those who won when everyone was last asked.** Ask the rest after twice the time that took, between 2 and 10 ms, and ask everyone again after 32 uses | Chosen. One small type, `gate.Shortlist`, serves polls and marks |

Asking fewer voters is the same as losing some questions, which every rule already allows for. So the seeds did not change.

## What it gained

The independent comparison with stock etcd ran the commits before and after in turn, three times each, with round trips of 1.3 ms and syncs of 1.65 ms. The cluster had three voters in three zones. Each cell has the range of the three runs' medians.

| | asking everyone | asking the quickest |
| --- | --- | --- |
| Syncs for a lone get | 3.03 to 3.06 | 2.10 to 2.13 |
| Its CPU, as a ratio to stock | 0.63 to 0.76 | 0.41 to 0.66 |
| Its median time, ms | 4.1 to 4.3 | 3.8 to 4.4 |
| A lone put's CPU, as a ratio to stock | 0.59 to 0.73 | 0.65 to 0.75 |
| Syncs for a get, with 256 callers | 0.16 | 0.13 to 0.14 |
| CPU for a get, with 256 callers, µs | 307 to 323 | 285 to 327 |
| CPU for a put, with 256 callers, µs | 505 to 553 | 488 to 566 |

Only the syncs are beyond the noise. With three voters the marks save two small messages a write, which this can't resolve. Five voters save six, and were not timed.

## The wrong guess

The questions were not why a busy cluster takes more CPU. Under load, hundreds of calls share each one. The cause is [spreading the clients](which-member-a-client-gets.md#crowds), which a second comparison turned off and on in the same build, on 16 cores.

| 256 connections | all at the leader | spread |
| --- | --- | --- |
| Puts a second | 9,300 to 10,800 | 10,000 to 12,600 |
| CPU for a put, µs | 418 to 508 | 534 to 546 |
| Gets a second | 19,200 to 24,300 | 24,200 to 25,100 |
| CPU for a get, µs | 269 to 295 | 301 to 319 |

Two puts in three now go by a follower, which must pass them on, and each member's batches are a third as large. We keep the spreading. It raises the peak, doubles the rate of ranges, and a member's death then sends away a third of the clients and not all. Below 33 connections nothing is spread.
