# A starved thread kept a coarse timer

This bug is open. It costs only time.

**Found by** CI, at a load average of about 400.

**How it showed.** `TestOnlyTheMonitorKeepsItsSlack` found one of twelve threads with the monitor's slack of 20 ms. With 60 copies on one core, 900 runs missed 83 threads.

**Cause.** `Sharpen` reaches threads by holding as many goroutines as there should be idle threads. Probably a thread that the kernel has yet to run is not idle, so Go starts another in its place. `Sharpen` then counts both as done.

| tried | threads missed in 900 runs |
| --- | --- |
| Raw calls for the slack, in case the monitor took one for blocked and started a thread | 87, so that guess was wrong |
| A handler of signals in the test, as every real part has and `Sharpen` assumes | 29 |
| Both | 20 |

Repeating the round until no thread is new would start a thread at every beat, for as long as any other is in a system call.

**Test.** It has the handler now. Up to three missed threads are an expected failure, and more still fail it, as they do when the second `Sharpen` is taken out.
