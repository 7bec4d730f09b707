# One budget for a machine's disk

**Problem.** On three disks of 125 MB/s, one tenant kept 16 puts of 1 MB under way. Its nine neighbours' p99 went from 11 ms to 429. Nothing paced a tenant, and bulk work paced itself in four ways: a copy by its own waits, a scrub at a fixed rate divided among workers, a compaction by resting as long as it had worked, and all but copies at 8 MB/s beside a copy. Defragmentations, downloads and a copy's reads were not paced. None knew of the tenants.

## Where the budget lives

| option | verdict |
| --- | --- |
| Control groups | `io.cost` needs version 2, a privileged set-up and a model of the disk. It does not see a cap that lies beneath the guest |
| The agent hands out tokens | A call for each piece, and a rule for when the agent is away. Reports come once a second, and a cap holds every sync within a tenth |
| A mapped file | A store to a page that is being written back can wait for the very disk that is jammed |
| **One page of shared memory, with no lock** | Counting a sync is three atomic operations. Whoever comes first in a new period works the shares out |

## How a cap is found

Nobody tells a machine its cap, and a capped disk gives no warning: it is instant until its allowance is spent. So the signal is the harm itself, which is a quiet tenant's small sync that stalls while somebody else is heavy. What the disk delivers during such a jam is its capacity. A tenant with no neighbour to hurt is never limited.

Stalls have other causes, such as a starved CPU or a noisy host. Three things bound what those cost: a jam must last 0.3 s, the limit stays above half of the disk's best recent second, and it is forgotten in two minutes.

## Where a tenant is held

| option | verdict |
| --- | --- |
| Slow its saves down | Raft's loop would stand still, so the member would look sick, and its next batch would only be larger |
| Refuse at the member's port | It refuses work that fits, and that member does not know the other disks |
| **Hold proposals at the leader, at the smallest share that any voter or keeper reports** | Saves stay small and never wait. It costs one field in an acknowledgement |

Syncs are different, since a tenant that syncs less often only batches more. They are spaced on the disk that is short, so a slow follower does not slow a tenant's small writes.

## What went wrong

**Small commits tripled the bytes.** The first version committed the database after each 0.9 MB, so that no commit could hold the disk for long. The flooder fell to 17 puts a second, and the disk still wrote 99 MB/s. bbolt does not split a leaf of four rows or fewer, so each commit wrote up to 3 MB of old rows again. Commits are now 8 MiB, and go to the disk in pieces through bbolt's write function. That gave 40 puts a second.

**The first model of the shares starved standing work.** It assumed that the largest user of any class might want everything, so a quiet tenant was given four fifths of an idle disk. Each class's share now assumes that only of its own largest user.

## The archive

The flooder waited 5.2 s when it lost its quorum, nearly all of it for its new mirrors to take the log back to the archive's end.

| step | the flooder's longest wait, s |
| --- | --- |
| The budget alone | 5.2 |
| Archive after each 4 MiB, and report floors to the operators as often | 1.2, 2.2, 1.5 |
| The leader tells its followers the archive's end, and the source begins its mirrors there. A quicker gzip | 0.8, 0.8, 0.7 |

These are single runs on a host with a load average of 50 to 100. Reports lost because each hop adds its own staleness, and because a will's standby is told where to begin only every 10 s.

What is left is the archive's own pace. An agent on a full core took 12 to 18 ms for each megabyte, so it ran 15 to 60 entries behind. In the best run, the source took 254 ms to send 10 MB to two keepers on one core. I did not profile either. The next steps are to make a segment in fewer passes over its bytes, and to send a mirror's backlog in pieces that overlap with their syncs.

Slowing a writer while its archive lags was tried, and removed. Tied to the disk's limit it did nothing, since the leader was short of CPU and not of disk. Without that tie, it would hold every bulk load to the speed of one upload to the store.
