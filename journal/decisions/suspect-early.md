# How early to suspect

## The problem

A silent machine may be dead or only paused. Every second of waiting is added to each real recovery. Acting on a pause is safe, but
moves volumes that would have come back sooner by themselves.

## Three settings

Four clusters of three, laid out `[z0, z0, z1]` on six machines in the reference world, with 40 writes/s. Zone z0 is killed, or paused
and resumed. Runs of `requorum drill` at 52f40eb with `--operator-flag=--suspect-after=D`, seeds 1 and 2, on a 32-core AMD EPYC VM at a
load average of 110 to 220. Each cell has the slowest cluster's seconds to writable, and then the scheduler calls.

| fault | 0.8 s | **1.2 s** | 5 s |
| --- | --- | --- | --- |
| Killed | 8.1, 9.3; 24, 24 | 8.5, 9.2; 24, 24 | 18.6, 18.7; 24, 24 |
| Paused for 1 s | 5.2, 6.0; 12, 12 | 1.1, 6.2; 0, 6 | 1.1, 2.2; 0, 0 |
| Paused for 2 s | 9.7, 9.6; 18, 19 | 6.0, 6.0; 12, 12 | 2.2, 4.2; 0, 0 |
| Paused for 4 s | 11.8, 9.3; 27, 27 | 9.5, 9.9; 27, 28 | 4.2, 4.3; 0, 0 |

A 4 s pause gave all four clusters a needless new generation at 0.8 s and at 1.2 s. A 2 s pause gave two of them one at 0.8 s, and none at
1.2 s. All 24 runs passed, and none lost a write.

## The choice

1.2 s. Going down to 0.8 s gains nothing that we can measure on a death, and turns a 1 s pause into 5 s of outage every time. Going up
to 5 s rides out all these pauses, and adds its 3.8 s to every real recovery: a full `storm` took 24.9 s against 21.0 s.

At first it added 10 s here, and 13 s to a `storm`. We guessed that a look longer than 4 s was thrown away, and then that each look
waited that long for a proof of quorum. It was neither. A member that lets a look time out is not waited for again, but a handshake
gives up after 3 s, and that error was taken for a sign of life. With any setting over 3 s, every look waited for the dead (fixed in d512ba0).

The price of 1.2 s is that a pause of 1 to 4 s can cost about 5 s more than doing nothing. Where such pauses are far more common than
deaths, raise `--suspect-after`.
