# Limits that bound only the contenders

**Problem.** `heavy-2gb` was writable in 13 s. But its moved volume was read at the host's speed, over 500 MB/s, while `force` copied at
125 MB/s and `restore` downloaded on one stream. Its keys were in order, and its log had been purged before the fault.

| way to hold a volume to 125 MB/s | verdict |
| --- | --- |
| Delay its start by its size | Charges the read and then the boot, which really overlap |
| Stop the process in slices | The agent reads ahead too, and would look dead |
| A loop device, or FUSE, for each volume | 510 mounts for a storm, and a move is no longer a rename |
| **A blkio cgroup for the machine, made when a large volume arrives** | The kernel throttles mapped reads too, and the page cache stays free. 250 MB took 2.0 s. It needs root |

Only reads are throttled. Throttled writes on the one shared ext4 would hold up its journal, and so every member's syncs; that was
reasoned, not tried. The writes that matter are paced where they are made.

| `heavy-2gb`, seconds to writable | before | now |
| --- | --- | --- |
| Requorum with no mirrors or hot source (e822b9e) | 12.4 to 14.5 | 42.5 |
| `restore` (284fd56) | | 47.4 |

Each new figure is one run with seed 1, at a load average of 40 to 60. `restore` could be no sooner than 22 s, and was held back by the
shared disk. The three changes to the world were not measured apart.

## The drill could not see under 2 s

Probes that were sent while a fault was being injected were left out, since one might have got in ahead of it. Killing a zone takes up to
1.5 s, and a shard that does not inject allows 2 s. That did not matter at 19 s. It showed when clusters that no fault touched were
"writable after 1.5 s".

Counting those probes would flatter instead: in a hot recovery none need fail, so one that got in first would make the outage zero. The
drill now counts from the probe that waited longest in that window, and times the fault from the first process that was stopped.

## A scenario that did not fit

`storm-half-room` first put 233 members in a zone with 208 places, and was mended by taking 29 clusters out of that zone. It now has the
whole storm there, and 29 more clusters fill the other zones. That leaves 116 places for 233 members.

## What the slow boots showed

With hot recovery `heavy-2gb` was writable in 1.1 to 1.2 s on three seeds, and at full size only after 134 to 136 s, against the old design's 43.
The source now took writes while the two moved volumes booted, and dropped the entries that they needed, so both were sent full copies: 5.5 GB.
Keeping more entries as the database grows (ff063e8) brought that to 46 s on two seeds, with nothing copied.
