# Later waits in the storm

**The problem.** Wills made the storm's first outage shorter, but its later waits seemed to have grown. The p99 of the clusters that kept their quorum was 7 and 11 s in two shortened storms. In two whole ones, writes took 1.5 s before the fault and stayed slow for minutes, while the members and their clients used 22 cores in place of 13.6. Commit 2606dc8d had not done that in its few runs. So we suspected a new loop that adds work when a machine is slow: members that step aside, moves of clients, early elections, or the disk's budget.

**No such loop starts the jam. Release 0.1 jams too, and the cause is the one disk that all 510 members share.** It is not mended.

## How we knew

All runs were on 32-core AMD EPYC VMs with one virtual disk, which has one queue and ext4 with no journal. A *short* storm has a scheduler that makes 20 calls a second, and is ended early, so none is valid. To have the jam at will, a real-time process on each core spun for 2 to 30 ms at random, for a quarter of the time. Each cell is one short storm, on one VM.

| p99 of the writes before the fault, and of the time to writable where quorum was kept | release 0.1 | 6057f414 |
| --- | --- | --- |
| On the disk, with nothing taken on purpose | 0.76 and 12 s, while the host withheld up to 7 cores | 0.07 and 20 s |
| On the disk, with a quarter of the CPU taken | 2 s, and never | 2 s, and never |
| In memory, with a quarter of the CPU taken | 0.03 and 0.43 s | 0.02 and 0.35 s |

So a lack of CPU does little by itself. It harms the disk, which went from 19,000 write requests a second to between 5,000 and 10,000 under both builds. We infer that every sync waits whenever the core that has the queue's work is away.

The suspects were counted in the logs. In the first row's run of 6057f414, members stepped aside twice at most, and clients were moved eight times after the first outage. In memory, where nothing jammed, members stepped aside 32 times. In the second row the gateway moved clients 263 times, against 78 for release 0.1, but the disk was just as slow under both.

## What the disk is asked for

These come from the kernel's trace of block requests, each given to the file that its thread was syncing. Each column is 3 s of one short storm. A sync is three requests here: the data, the inode and a flush.

| syncs a second | before the fault | 6 s after it | 16 s after it |
| --- | --- | --- | --- |
| Members' logs | 3,780 | 3,830 | 4,460 |
| The bytes that prove a read | 1,610 | 60 | 460 |
| Mirrors | 410 | 2,650 | 2,440 |
| Commits of databases | 350 | 320 | 420 |
| The rest: the ledger, its holders and the agents' files | 140 | 1,850 | 940 |
| **All** | **6,300** | **8,700** | **8,700** |

The disk's best was about 31,000 requests a second, and it turned slow at about 25,000. **The traffic alone takes three quarters of that, and the repair takes the rest.** With half of the members dead, the logs sync as often as before, because a mirrored voter can't answer a poll, so each read becomes an entry.

The disk then stays slow because it delivers less once it is full. A request takes 2 ms where it took 0.3. The members use 14 cores where they used 7. In profiles of the jam, about 3 cores of the members and agents were spinning in the kernel's write-back throttle and its flush queue. Go's scheduler took 2.2 cores in the members, against 0.6 at rest. The jam ends when the repair or the loss of CPU does: it was over within a few seconds in a run where the CPU was given back.

## What was tried

| change | result | kept |
| --- | --- | --- |
| Commits every 20 to 30 s | 17,500 requests a second in place of 18,500. A whole storm still had a p99 of 2.1 s, from one stall late in the repair | No. It also [weakens an override](cheaper-syncs.md#fewer-commits-which-were-taken-out-again) |
| No second core for a member whose disk is slow, and no collection afterwards | The members used 12.5 cores in the jam in place of 14.5. But the p99 where quorum was kept was 6.1 s against 0.6, in one run each | No |
| A poll waits up to 100 ms for its shortlist, in place of 10 | One whole storm had 0.69 s against 31 s, but the host withheld twice as much in the second. It can save a tenth of the syncs at most | No. It is worth a fair trial |

We found no way for a process to leave the inode out of a sync on this file system. Every write sets the time in it. The mount option `lazytime` should stop that, but it is the host's to set, and we did not try it.

## The first outage

We marked each step with the wall clock, since a will's timeline counts from when the operator sent the word. These are medians in ms from the fault, each from one short storm with little CPU withheld.

| | verdict | the word arrives | decided | elected | its first commit | the gate opens | a write is answered | the first outage ends, and its p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| On the disk | 161 | 190 | 223 | 243 | 260 | 267 | 284 | 323 and 377 |
| In memory | 159 | 186 | 210 | 222 | 224 | 249 | 256 | 259 and 294 |

No step is large. In memory the target of 0.3 s is just met, so the disk is what stands in its way. Three things make the tail:

- **Clients on the survivor that is not the heir** were the slowest cluster in four runs of six. There were two to four such clusters, and they took 100 ms or more beyond the heir's opening. [The planner and the gateway break their tie in the same way](an-heirs-path.md#the-second-survivor), but neither looks again once a client or a will has moved. We looked at seven such clusters in later runs. The heir was always the one that the tie names. In four, the other survivor had been elected while the data was loaded, and the gateway prefers a leader. In three, the client had been given the other survivor for some passing reason, and had stayed. A trial in which the gateway invited those back had none in three runs, against six, one and none. But it would also follow a new leader away from the heir, so we left it out. The gateway should be told who the heir is, or the will should be made again where the clients are.
- **A standby that is aligned late** cost one to three clusters 60 to 100 ms in most runs. We did not trace that.
- **The writes that waited take two saves,** since Raft saves the first by itself. An outage lasts until the oldest is answered, which came 10 to 95 ms after the first answer.

The commit "Save the writes that waited for a recovery together" gathers those into one save, and the next one takes that out again. In three calm pairs of runs, the medians were 292, 288 and 299 ms with it, and 304, 306 and 304 without. The p99 was 376, 408 and 382 ms with it, and 386, 413 and 355 without. The wait for a second save had mostly gone, but other causes set the p99. It may pay once those are mended.

## Whole storms against release 0.1

[The manual](../../docs/reference/performance.md#the-storm) has three runs of each build. The VM had passed a check of 4 s for withheld CPU, but lost 4 to 9 cores from the middle of the fourth run on. So commit 596dacb4 has one valid run, at 0.49 s, and release 0.1 has two calm ones at 0.45 s. In that one run the median cluster took 94 ms from its seals to its first commit, where most shortened storms took 40 to 70. We don't know why.

**It remains open whether 596dacb4 bears a starved host worse.** With about 7 cores withheld, release 0.1 kept its disk at 18,000 requests a second, moved one cluster's clients in the repair, and failed 34 requests. With 6.5 withheld, 596dacb4 was down to 14,000, and its gateway moved clients 188 times before the fault and 121 times in the repair. That is one run each, and release 0.1 began its own with less withheld. But those moves may add to a jam that they did not start, so they are the first thing to switch off in a further trial.

On another VM, `storm-zonal` and `two-zones` ran once on release 0.1 and on commit 13dce172, and `storm` and `storm-crowd` once on the latter. The host withheld 6 to 20 cores nearly throughout. Five runs were ended after 200 s with no verdict, and the crowd's was invalid, though it lost no write. None gives a figure.

## What follows

A figure for the storm says as much about its VM as about the build. Compare builds only in turn on one VM, and give the CPU that was withheld beside each run. To leave the disk some room, the repair must sync less. The largest parts are the reads of clusters whose voters are all mirrored, and the second mirror.
