# Detaching a volume from a live member

**Problem.** Cloud storage can take a volume from a machine whose processes still run. Their writes
fail, and they go on answering the network. That member is the hardest case for rule 8, so the
simulation must keep it alive. But a directory is not a volume: renaming it fences nothing, because
open files and locks follow the rename.

**Choice.** In this order:

1. Rename the directory away. Every path into it now fails, so a member that is just starting, or an
   agent between two steps, can't open anything. Whatever can still write is already running.
2. Set `RLIMIT_FSIZE` to zero on the member. Each later write fails with EFBIG, and the process lives.
3. If the member runs, or the agent has a descriptor inside, copy the directory and give the next
   machine the copy. Otherwise rename it. The agent can't be cut off, since it has other volumes, so the
   copy is repeated until sizes and times did not change during it.

Killing the member was the simple alternative, and would have hidden the stale reads that rule 8 exists
to stop. A loop device or FUSE would be more faithful, but needs privileges.

Two holes were found by reasoning, before any test:

- A write that passed the limit check just before step 2 could be acknowledged and still miss the copy.
  The copy seeks with `SEEK_DATA`, which on ext4 takes the inode's lock and so waits for that write. A
  test detaches a member that writes without pause, 20 times, and finds every acknowledged line.
- If the volume returns to the same machine, the old member's paths work again, and it could delete
  files in the copy. The attach therefore kills it first, as a kubelet would.

**The simulation must not be what loses data.** The scheduler records its intent before each move,
and a move whose outcome it does not know ends with the volume detached. Hosts refuse a request that a
later one has overtaken. With the scheduler and disk hosts killed 12 times in each of two runs, 12
volumes made 2,607 and 1,226 moves among three hosts, and each ended as one copy with all its data.
