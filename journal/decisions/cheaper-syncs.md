# Cheaper syncs, and three redesigns that do not pay

**Problem.** At the fleet's mean rate, the disk took 2.5 requests for each write of each member, where one would do. A disk of 3,000 requests a second was full at about 1,400 member-writes a second. A study of release 0.1 measured where the rest went, and tried both small changes and large ones. Its figures are quoted here, and were not measured again unless this entry says so.

## What was not built

| redesign | what it gained | why it lost |
| --- | --- | --- |
| One log for all members on a disk | At the mean rate, 270 requests a second for 26 members, against 301 with zeros written ahead, and no CPU. It won only on a full disk: 761 against 2,844 at ten times the rate | Once it is busy, each save waits out the sync before its own, so a recovery's chain of eight syncs took 19 ms where it took 9. A volume could no longer move, be inspected or fail alone, and one bad block would cost every member its tail |
| One process for a machine's members | 2.9 millicores a member against 3.5, in a bare member, and 6 MB each | The gain needs a single Go core, on which one tenant's sync stalls 16 others. With two cores it took 4.4. Panics, memory limits and upgrades would be shared |
| Our own Raft loop, in one goroutine | 0.4 millicores of a real member's 11.1 | It would replace etcd's loop, and all that has been tested against it, for 4% |

A shared log is worth another look only if real machines pass 2,000 member-writes a second. Under the fleet's rates, the median machine has 142.

## Zeros ahead of the log

etcd reserves a segment's room without writing it. The first write to each block then changes an extent, and the sync commits the file system's journal. The member now writes zeros 128 KiB ahead, under the log's own lock, and the next save's sync covers them.

The traps, and what answers each:

| trap | answer |
| --- | --- |
| Each start truncates the segment and reserves it again, and a rejoining exchanges the log | The zeros are written lazily, from wherever the newest segment ends |
| A reused segment's old bytes would read as damage | None is reused. The room read as zeros before, so no reader and no earlier release can tell |
| It doubles the bytes of a bulk writer | It is done only after 16 saves in a row of at most 16 KiB |
| It must not touch a block that has acknowledged records | It begins at the next block, and ends within the segment |
| Direct writes would rewrite acknowledged records, and don't mix with cached reads | None is used |

## Filler ahead of a mirror

A keeper knew a torn save by the file's size: only a frame that ends early was never answered, and a last frame that reads as zeros is damage. Zeros ahead would have ended that distinction, and a disk that zeroed the last answered save would have gone unnoticed. Old tests hold the keeper to it.

So a mirror is written ahead with a word of its own. A sector that a save never reached still has that filler, and one that was lost has zeros or noise. The keeper still notices a cut file by its size, which it now remembers. One case is weaker than before: a disk that acknowledges a write and then keeps the old sector looks like a torn save. A disk that lost the file's new size did that already. The running member finds either, since it remembers what its mirror has answered.

## Fewer commits, which were taken out again

Commit 6b468ec8 committed a busy database every 30 s in place of every 3, and a quiet one 3 s after its last write. That took a put from 9.3 write requests to 8.7. I had checked the known trap, which is the quota, and missed two others that the full tests found:

- bbolt counts a compaction's pages as free only some commits later, which now took over a minute. Quicker commits after a compaction mended that.
- The revision that an override guarantees comes from the database, and from those later entries that are sure to move it. A rolled-back volume whose database had never been committed was guaranteed only revision 1, though its log had more. Nothing was lost, but a person would have been told far less than the truth.

The second is not worth 7% of the requests, so commits are 3 s apart again. To try once more, first work a volume's revision out by applying its log. Members that start together should also draw different intervals.

## What each gained

[Performance](../../docs/reference/performance.md#requests-of-the-disk) has the table. Writing ahead took 16% off a mirrored cluster's write requests, which leaves 9.3 where 8 is the least. The log's zeros alone took a lone member from 1.51 flushes for each put of 2 KB to 1.02. The filler was not measured alone. No gain in CPU was shown: members took 11.9, 13.8 and 13.7 millicores with neither change, with the first and with both, on a host whose load was rising. Cheaper chores and reports were not tried.

## Tests

`TestAPowerCutAmidSmallWritesLosesNone` shuts a real ext4 down without a flush, five times, under a member that has zeros ahead. `TestAPowerCutMayLeaveAnySectorsOfASaveOverFiller` tries every subset of a save's sectors.

A fleet of six machines also lost all power four times, under 600 puts a second. It lost none of 6,888 acknowledged writes, and no agent or operator logged damage.
