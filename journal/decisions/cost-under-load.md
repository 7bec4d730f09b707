# What a fleet costs before the fault

**Problem.** In `harborline` the write p99 before the fault was 0.2 to 2 s, against 35 ms in the last release, and a storm used 1.3 times its CPU. The VMs were short of CPU, but
so had the release's been. The suspects were the commit for each read, the gateway's probes, the archive, the checksums and the pings between voters.

The fleet for this has 24 clusters, 102 members and 9 machines, and takes 250 writes/s with their reads. Each process's CPU, syncs and packets were counted for 20 s, in a network namespace of its own. The
machine was busy with other work, so CPU varies by a fifth from run to run. The counts vary by a few percent.

| a second | the release | ee5b8ee | 0acb61d | idle: the release | 0acb61d |
| --- | --- | --- | --- | --- | --- |
| Members: cores | 1.8 to 2.3 | 2.4 to 2.8 | 2.4 to 2.6 | 0.92 | 1.07 |
| their wake-ups | 35,500 | 43,700 | 41,600 | 15,200 | 16,700 |
| their syncs | 1,245 | 1,790 | 1,800 | 20 | 17 |
| MB to disk | 13 | 16 to 19 | 19 | 0.08 | 0.09 |
| packets between them | 13,400 | 14,900 | 13,400 | | |
| Agents: cores | 0.10 to 0.12 | 0.19 to 0.28 | 0.21 to 0.22 | 0.13 | 0.17 |
| The gateway: cores | 0.19 to 0.23 | 0.17 to 0.20 | 0.17 | 0.11 | 0.08 |
| The simulation's host: cores | 0.02 | 0.11 to 0.14 | 0.02 | | |

Those are three runs, three, two, and one each at rest. A quarter more can't make a p99 ten times as long, and the gateway and the checksums were not to blame. So the steady cost was the wrong place to look.

## The cause: a slow fleet made itself slower

By accident, three such fleets ran on eight cores at once. The release's members sent fewer packets, as a starved system should. The new ones sent five times as many.
To repeat that, the fleet's one disk was capped at 300 writes a second, so that every leader's loop stalls (one run each):

| with a stalled disk | the release | ee5b8ee | 1542413 |
| --- | --- | --- | --- |
| Members: cores | 1.2 | **5.4** | 2.4 |
| Packets between them, a second | 1,200 | **50,800** | 7,300 |

A voter that missed three heartbeats asked every other voter how it fared, 40 times a second. On a host that loses its CPU for 0.3 s, that is every voter at once, and it costs twice what the
traffic does. Nothing is decided before the time-out of 1 s, so the answers were of no use that often. A voter now asks only its leader at first, then everyone, four times a second, and wakes exactly at the time-out.
A slow barrier was also sent again every 150 ms. The wait now follows the last barrier's time. The two were not measured apart.

This fits `harborline`, whose hosts had up to half their time stolen and whose tunnels were limited by packets. It is not proved there: the full fleet was not run again.

Squeezing the fleet onto two cores did not show it. Heartbeats still get through, and all three builds only queued their clients for seconds.

## Smaller things

| change | gain |
| --- | --- |
| A follower drops its answer to the leader's word of a commit, which repeats its last | A tenth of the packets between members, which pays for the barriers' |
| The archive stores bytes, not base64, keeps its packer, and parses no entry once a segment is known not to be idle | Lost in the noise of an agent's CPU. The archive is still its largest new cost |
| The simulation took the checksums' mark, `tmp.summed`, for an arriving snapshot | For 30 s after each member's start it looked through that cluster's sockets 50 times a second, and gave a real copy only a share of its machine's rate. Every drill since 8b1f590 had that, the baseline's too |

On a quiet 32-core VM, the storm's fleet used 19.1, 21.6 and 20.2 cores before its fault at ee5b8ee, and **11.2, 11.8 and 11.3** at 3fae543, in turn. Its write p99 was 33, 30 and 58 ms, and then 16, 34 and 18.
Most of that is probably the last row, which grows with the number of processes on the host. The commits between also changed the operator and the leases, and were not measured apart.

## What stays

**Syncs are 45% up, and that is rule 8.** A read used to share a proof that was up to 400 ms old, and now [needs a commit of its own](no-clock-decides-a-read.md). At a few calls a second for each cluster,
it has nobody to share one with. With one read for two writes, that is half as many entries again.

| not built | why |
| --- | --- |
| Sync a barrier on a majority only | It saves 2 syncs of 5, an eighth of all, and Raft can't leave an entry out for some followers |
| Tell idle followers of a commit with the next heartbeat | A third of the messages for a write. But their floors would be up to 0.1 s older, which widens rule 7's window |
| Leave out a heartbeat after an append | A blip of 0.8 s could then cost an election |

Where no volume can leave a live machine, `--fixed-volumes` takes the commit out of a read.
