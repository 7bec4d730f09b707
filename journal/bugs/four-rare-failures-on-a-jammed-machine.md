# Four rare failures on a jammed machine

**Found by** one run of CI at a load average of about 300. Its logs were gone, so each test was run again on four crowded cores. No limit, timing or workload was changed.

**The hosts drill** said that after zone b froze, spread-1 took no writes, and that other clusters could not be read back. Two runs repeated the first message, and one the second too, while tasks waited for the shared disk most of the time. The drill's stock etcd, which no fault touches, logged syncs of over a second. Half of all requests timed out, in every cluster, and none was lost. The message names only the last cluster that is down. With its disks in memory, 30 busy processes on its four cores and [no pile of threads](threads-piled-up.md), it was writable 1.6 s after the freeze. The drill needs a disk that keeps up.

Three guesses were wrong. Two runs share no namespace's name, the table of neighbours never filled, and a frozen operator holds no lock in the store.

**`TestSlowDisks/behind`** passed ten runs of ten, so its cause is unknown. `slow-copy` failed in two of three starved runs. strace stops a member at every system call, and it shared one session's weight with all the test's clients, so the members lost their leader again and again. It now has a session of its own that goes first, and three starved runs passed. One of those took 167 s of its 180. A starved tracer could also get the member of `behind` restarted, which would end its fault. That was not seen.

**`TestTwoZonesOfThreeDieOneAfterTheOther`** passed 25 runs, eight of them with each sync delayed by 120 or 200 ms. Ten more were cut off after 150 s on the jammed disk, where a takeover's rewrite took 8 s. Its second fault can kill a lone voter whose learners have yet to be promoted, and 0ac91960 has since mended that case. Nothing shows that it was the cause.

**`TestShardsOfARunningFleetMerge`** passed five runs. A sixth, with slow syncs and full cores, had too little traffic. It also showed a weakness of every test with a layout. Zone z0 was judged sick as the fleet started, so the clusters were rightly made elsewhere, and the fault would have hit none of them. That stays so.
