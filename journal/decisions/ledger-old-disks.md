# Who vouches for the ledger's own disks

A tenant's member needs a permit from the ledger. The ledger's replicas have nobody above them, and
they must come back by themselves after all three were stopped, or with only two.

## The case that shaped it

op2 is down. op0 and op1 commit a decision and stop. op0's disk is replaced by an older copy. op0 and
op2 return, make a majority, and have never heard of the decision.

| Option | Why not, or why |
| --- | --- |
| Keep the floors in the ledger itself | It can't be read without the quorum whose soundness is in question |
| Start only on the word of all the others | Safe, but two of three would never come back after a zone loss and a restart |
| Always rejoin as a learner | Needs a quorum of the others, so no restart of all three works |
| Each replica keeps the others' floors in a file, and a majority's word is enough | Chosen |

It stops the case above whenever op2 saw op0 later than the copy was taken. If it didn't, the two
disks are exactly those of an honest pair that stopped at that moment, and no rule between them can
tell. So there are two later checks, which can't prevent the fork but stop it from going on:

- op0 notes what its disk held when it started without op1, and gives op1 no newer floor until that
  has been compared. Sending floors at once would overwrite the evidence.
- The fleet can [show the ledger to be old](what-a-rebuild-may-assume.md). This also covers a restore of all three disks, which no replica can see.

The start counter is raised only after the check. Raised before it, as a tenant's is, an old disk would
reach the recorded count by being started often enough.

The peer port is the replica's own listener, with etcd's handler behind it. `embed` opens that port
only with a running etcd, and a replica must answer there exactly when it can't run.

## A rescue that is killed

A sealed disk is still exact testimony. What bars it from a second rescue is that the generation which replaced it may have
run. Only a rescue's last write lets that happen, so a kill before it left sound disks that nothing would accept.

| Option | Why not, or why |
| --- | --- |
| Keep the staged data, and do the remaining steps | The disks that were not yet sealed may have run again, and decided more |
| Name the rescue in the seal | Replicas pass seals on and keep the highest, which would erase the trace of another rescue |
| A note on each disk, written before any seal and never passed on | Chosen |

The note names the first directory's member and each try's generation. A seal is discounted only if the notes on its own disk and on
the first both list it, and the disk has not run since. Two rescues share a disk, where the later replaces the note. Each try takes a new
generation, so a copy of the first disk from between two tries does not account for the second's seals.

## What went wrong

- The first rule counted voters from the database. A new or rescued replica has them only in its log,
  so a ledger of one waited for a second witness for ever.
- A fleet test read generation 1 of a cluster right after a rebuild had written generation 2. The
  answer came from another operator, whose cache still held the ledger that had been found old. A
  replica that is barred now empties its cache.

On real processes, an operator with an empty disk voted again 1.9 s after it was started (6.1 s at a
load average of several hundred).
