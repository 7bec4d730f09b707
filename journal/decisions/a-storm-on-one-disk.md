# A storm on one disk

## The problem

`storm` took 0.57 to 0.72 s against a target of 0.3 s, and [its profile](where-a-storm-spends-its-time.md) was flat. Clusters that kept their quorum took 0.38 to 0.56 s, where a small fleet takes 0.17 s.
An independent runner's storm also overloaded its host before the fault, and had 194 failed requests that nobody had traced.

A build with timers around thirty functions gave each stage's start and length, beside the host's CPU and disk counters every 20 ms. Its storms had their fault at 10 s, and ended before full size.

## The limit is the disk as much as the cores

All 510 members share one virtual disk, with ext4 and no journal. A sync there is three requests: the data, the inode and a flush. With 400 threads it made 9,600 syncs a second, and 343 of the threads
were waiting in the kernel's write-back throttle. Neither a real-time I/O priority nor direct writes got a thread much further ahead: 43 and 51 syncs, against 40.

The traffic alone makes about 7,000 syncs a second, a third of them for reads. From the verdict to the last gate the disk took about 13,000 requests, at 30,000 to 50,000 a second, and a sync took 5 to 10 ms.
By a count of the code, a recovery caused the work of about 50 syncs, with its share of the elections and rejoins. Sixty of those are 0.3 s of that disk. The changes below leave about 32, which is still 0.2 s after a verdict at 0.15 s.
So 0.3 s is out of reach on one such disk, without dropping a sync that a safety rule needs.

## What the timelines showed

| finding | change | what it took off |
| --- | --- | --- |
| Every cluster was led from the first place of its layout, and the gateway sends clients to the leader. So all 60 that kept their quorum held an election, and had their clients cut off. Those were the failed requests | A fleet's first leaders are spread over each layout's places | 60 elections and moves became 21. The loss of another zone now costs as much, where it had cost none |
| A survivor that lacked one entry was never the source, though it held the clients. They waited for its rejoining | A tail of up to 32 entries does not count against a running survivor | 120 to 300 ms for those clusters |
| A rejoiner waited for a look and a write of the ledger between its rewrite and its addition | The opening records the addition | 0.35 to 0.7 s among 600 recoveries, by their logs |
| Rejoins began while other gates were still shut | One that holds few calls waits up to 125 ms | About 12 syncs for each cluster of five |
| Two voters were told 11 ms apart, which matched their turns, and split the vote | The fitter one stands again at once | 125 ms for that cluster |
| A client dialled again, and was given a member that was then cut off too. gRPC waits a second after a failed handshake. This is inferred from outages of 1.5 s in clusters with two members in the zone | The gateway gives an unanswered hello to another member | 1 s for that client |
| The second freeze on a machine found the first one's unsynced note, and replaced the file the slow way | It overwrites the note | Three syncs in series, for two freezes in three |
| A rename freed the old file's block, and waited for the disk to discard it | The old file stays open for half a second | One sync's time, twice |
| A new mirror that was aligned early synced each of the carry's saves | It is aligned with the last of them | Up to two rounds |
| Linux shares a busy host equally among sessions, and each member has one. An operator's eight threads had one member's share, and stood still for 80 ms | The operator's and the gateway's sessions weigh more. A member whose cluster still takes writes weighs less for half a second | With a load of over 100 from other work, the three commits went from 123, 108 and 128 ms to 24, 28 and 28. On a quiet host the members' weight alone changed no median |

Few of these were timed alone, since one storm differs from the next by more than most of them gain.

## The overload before the fault

The disk has two states under that runner. In one it takes 23,000 requests a second at 0.3 ms each. In the other every member always has a sync waiting, which takes 30 to 60 ms, and the runner sends each cluster 40 more writes a second because of that.
Any burst can tip it into the second state, and it stays there.

The burst was one second with 374 discards, against the usual 48, about 20 s after the fleet's start. Agents that start together renew their leases together, every 10 s, and a grant replaces the record's copy on each volume whose record has changed.
Each agent's second renewal now comes at a random time. A member had also counted its wait for the disk as load, and taken five cores for it. It now takes one more.

The overload then came in neither of two runs, against one of two before. But the fault still brings it on. The runner sends its extra writes for as long as `sim kill` takes, which is 3 s, and that is about 15,000 syncs a second.

Having a leader pause between syncs, when its quick disk had turned slow, did not end the jam: the cores were full by then too. The longest waits were 0.95 and 1.16 s with it, and 1.30 and 1.25 s without, in one run each.
It would also slow a disk that is slow by itself, so it was removed. It is in the commit "Gather writes into fewer syncs on a jammed disk".

## Result

These are the slowest cluster's time to writable in seconds, in shortened storms with the timers built in, on a 32-core host that ran nothing else.

| | lost quorum | kept quorum | failed at the gateway |
| --- | --- | --- | --- |
| `storm` before | 0.66 | 0.40 | 74 |
| `storm` | 0.48, 0.53 | 0.21, 0.34 | 19, 17 |
| With members' sessions at their usual weight | 0.53, 0.50 | 0.23, 0.60 | 42, 24 |
| With less weight even while they recover | 0.54 | 0.25 | 31 |
| `two-zones` | 0.48 | 0.38 | 73 |
| The runner's storm before, longest wait | 1.34 | 1.49 | 164 |
| The runner's storm | 1.30 | 1.25 | 41 |

In these runs a member weighed less at all times but its own recovery. Tests then failed on a host that was full of other work, so it now does so only during others' recoveries.
The drill's timing of a kill also changed between the first row and the others. The medians of the stages, in ms, went from 53, 96 and 76 for the three commits to about 22, 27 and 32, from 18 to 10 for the freeze, and from 60 to 56 for the carry.
The two changes to rejoining were not at work in any of these runs. With them, 13 recoveries on a busy host took 0.29 s at most.

## The disk, told apart from the other suspects

The runner's storm still failed, and one run of `storm-zonal` had a p99 of 35.9 s. The suspects were the faster copies, the end of the waves of 64, the simulation's own killing, and the disk.
We read a quiet host's CPU and disk counters every 50 ms through these runs. Each row is one run.

| `storm-zonal`, seed 921 | lost quorum, s | kept quorum, s | write p99 before the fault and in the repair, ms | cores that waited for the hardware |
| --- | --- | --- | --- | --- |
| ddde32b, with the old copies and the waves | 1.62 | 10.3 | 49 and 635 | 2.1 |
| 83b78c4 | 0.63 | 0.53 | 32 and 25 | 0.4 |

So the old code stalls in its repair too. Its stalls came 50 to 60 s after the fault, while four cores were stolen and the disk was in its second state. The host disturbed the two runs unequally, so they don't show that the new code is better.

That state is easy to see in `/proc/diskstats`. A write takes 2.2 to 2.5 ms where it took 0.3 to 0.4, and flushes fall from over 3,000 a second to 600, while requests rise only from about 22,000 to 26,000. The ordinary traffic alone is thus over four fifths of what the jammed disk does.

| the runner's storm, cut to 40 s | jammed | longest wait: lost and kept quorum, s | failed | writes acknowledged |
| --- | --- | --- | --- | --- |
| 83b78c4 | From the start of the traffic | 1.60 and 1.14 | 55 | 225,851 |
| 83b78c4 | From 0.8 s after the fault | 0.96 and 1.13 | 38 | 138,315 |
| With the kill's signals sent ahead of other work | From the start of the traffic | 1.70 and 1.35 | 39 | 228,531 |
| The same, with the fleet's directory in memory | Never | 0.38 and 0.24 | 24 | 49,463 |

No acknowledged write was lost, and no jam ended before the traffic did. The last row has the same killing, reaping, repairs and runner, and is within the runner's 0.5 s. It is a control and not a pass, since its syncs are free.
It also bounds what fewer syncs in series could gain under this runner: with none that takes time, the slowest cluster still misses 0.3 s, while 27 of the 32 cores are busy.

While `sim kill` runs, the runner asks for 4,800 more writes a second, each of which is synced in about three places. That is half as much again as the disk can do. Having `sim kill` return before its victims have ended would lessen that load only by ending the probes, so we left it.
The change to the signals showed no gain and was removed. It is in the commit "Stop a killed zone at one moment, with no time given too".

## Wrong guesses

- **The ledger's own election is on the path.** It takes 16 ms, and is over before the first alarm arrives.
- **A frozen member's four cores only waste CPU.** Without them a carry took 159 ms at the median, against 34 to 74.
- **Dialling the next keepers beforehand would pay.** The dial takes 9 to 18 ms, beside 19 to 53 for the carry's own saves.
- **The floors' checkpoint had to wait for the recoveries.** That widened the window of rule 7. It was costly only because it took a write for every eight pages, and it now takes one for 400 clusters.
- **The rejoiner's short way worked, since every test passed.** It rested on testimony that the reconciler forgets at the verdict, so it was never taken. Only the timers showed that.
- **Spreading the renewals had ended the overload before the fault.** It came again in two runs of three, within the traffic's first seconds. What starts it there is not known.
