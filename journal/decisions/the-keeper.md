# What a keeper costs

**Problem.** A keeper with 40 mirrors, each at the fleet's 7.5 writes a second, should take 10% of a core and 100 MB, and a busy mirror should hold up no other.
Figures are from a 32-core VM with a virtual disk, at a load of 45 to 230, so only those taken side by side are close.

**A file for each mirror, or one log.** `BenchmarkLayout` has both write paths, with saves of 1 KB. Three runs, side by side:

| load | layout | CPU a save, µs | p50, ms |
| --- | --- | --- | --- |
| The fleet's rate | A file each | 520 to 570 | 0.70 to 0.85 |
| | One log | 490 to 530 | 0.79 to 1.06 |
| Ten times that | A file each | 260 to 270 | 0.72 to 0.89 |
| | One log | 130 to 150 | 1.5 to 2.2 |
| Beside saves of 1 MB | A file each | | 1.2 to 1.5 |
| | One log | | 2.6 to 3.2 |

One log was expected to save most of the CPU. At the fleet's rate it saves 6%: a save comes every 3 ms and a sync takes under 1, so there is seldom anything to batch.
Where there is, it halves the CPU and doubles the wait, since a save first waits out the sync before its own. A member's write waits for that, so each mirror has its
own files. Those also make a trim or a deletion an `unlink`, where one log would need compacting. The p99 was the disk's other users' in both, and showed nothing.

**Where the CPU goes** (`perf`, in a real agent): 41% writing and syncing, 24% Go's monitor thread, and most of the rest the socket. Side by side, in `BenchmarkKeeper`:

| change | % of a core | a busy mirror's saves a second |
| --- | --- | --- |
| None | 14.2 | 396 |
| A second processor while there are links, and the usual collector | 14.4 | 478 |
| Four | 14.3 | 485 |
| Two, and a timer slack of 0.5 ms, which calms the monitor thread | **11.2** | 488 |

The slack did not change p50 (1.15 ms against 1.18). Later runs at a higher load gave 13 to 15%.

**The target is missed,** by 1 to 5 points; memory is 48 to 52 MB. A loop in Python that only sleeps, appends 1 KB and syncs takes 277 µs a save here, which is 8.3% of a core
by itself. Writing over zeros that are already in place took 219, and was left out: the file's size is how a keeper notices that it was cut.
