# How a volume is sealed

**Problem.** Rule 2 needs proof that no process can still write, and a durable mark, before a byte is
read. The cases that matter are the ones where the volume is unwell: full, emptied by hand, swapped,
hanging, or renamed away in the middle of the step.

## Proof that nothing writes

| option | why not, or why |
| --- | --- |
| A PID file | Stale after a reboot, and gone with the directory |
| A lock file in the volume | Delete it, and a second process locks a new file while the first still writes |
| bbolt's own lock | Let go during a defragmentation or a snapshot install |
| **`flock` on the directory, and a pidfd for each member** | The lock takes no space, can't be deleted and follows a rename. The pidfd finds a member whose directory was replaced, which no lock can |

A new agent finds its members by their command lines in `/proc`, so there is no record to go stale. The
order is kill, lock, mark, read: every manifest write is then under the lock, and a member that starts
late meets the mark under the same lock. A lock held by a process that the agent doesn't know makes the
answer `unchecked`, never a seal.

## The mark

Writing a temporary file and renaming it needs a free block, so a full disk could not be sealed, and a
cluster would be blocked with its data intact. The manifest has a spare instead: overwrite it in place,
sync, exchange the two names, sync the directory. On a 32 MB tmpfs filled to the last block the seal and
the read succeeded, the rewrite failed with ENOSPC and changed nothing, and every write was there once
space was freed. A copy-on-write file system may still need a block; the answer is then `unchecked`.

A volume with no manifest of its own gets no mark, because writing one would damage another tenant's
data or hide an unmounted disk. The agent keeps that seal in its own directory. It bounds them by count,
not by age, so a clock that steps lifts none.

Writes go through the volume's path and not through the locked descriptor. A descriptor would follow a
detached volume and keep writing to it, which a real detach does not allow.

## A rewrite and its manifest

The two can't be swapped in one step. The agent records the member that the volume is becoming, swaps
the log, and records the result. After a crash the IDs in the log decide. The tests kill the agent after
each step, and kill it or detach the volume at 12 instants in between.

## What went wrong

- A late seal for an old generation waited for the lock, which the new generation's member held, and so
  answered `unchecked` where it should have refused. The generation is now checked before the lock too.
- A look that saw the directory, and lost it before reading the manifest, reported a mounted blank
  volume, which the planner would replace. It now checks the directory again when there is no manifest.
- The first version tracked when each volume was sealed, so that a new member could count the wait for
  old quorum proofs from then. The member counts from its own start, which needs no such record.

Sealing and reading a small volume takes 13 ms, its member's death included, and a rewrite 14 ms.
