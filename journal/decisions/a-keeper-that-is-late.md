# A keeper that is late

**The problem.** After a power cut, a volume may have undone a synced write. Its mirror would show that, so a majority that needs the volume [waits 25 s](../bugs/a-late-keepers-mirror-was-released-unread.md) for the keeper.
After that the recovery went on, and when the keeper came back it deleted the mirror unread. If the write's other volume was lost, that was its last copy, and nobody knew.

| option | |
| --- | --- |
| Wait for ever | A majority of sound volumes would need an override whenever one of them restarts while a keeper dies. A trial of it failed 21 planner tests and a rule's test. It would also make a mirrored cluster less available than one with no mirror |
| Merge the writes when the keeper returns | The new generation has given their revisions to other writes, and has answered reads without them |
| **Go on after 25 s, and answer for it later** | Chosen. The mirror is read when it returns. If it has more, it is kept, an incident is raised, and `salvage` prints the writes |

## What counts as more

The first idea was to keep a mirror whose commit index is past the history. That misses the usual case: a commit index alone is never synced, so a mirror holds its last acknowledged write without knowing that.
The opposite rule, to keep any mirror with an entry that the history lacks, would raise an incident after most recoveries under load, since a dead leader nearly always has a tail.

So a decision marks just the unread mirrors of the volumes that it could not do without, with the history that it chose. Such a mirror is kept if it would have been the freshest log. That can be a save which never ended,
or an entry of the gate's own, and `salvage` marks which writes are known to be committed. Any other mirror is kept only if it shows a commit that the history lacks.

A mirror was also released unread after 30 s if no recovery could begin. Its member then started without it, in the same generation, and no later reading could be judged. That release is gone, except in a dispute.

**Left open.** A rebuild of the ledger keeps the marks only if some copy of the record has them. An unmarked mirror is judged only if its generation is the one before the current.

## The limit: an undone write whose keeper stays away

Take a cluster of A, B and C, with B mirrored by a keeper K. C lags. The power fails, A's volume is destroyed, and K never returns.

1. A write reached A, B and K, and was acknowledged. No report left before the cut. B's disk, which had said that it was synced, then undid it.
2. The write never reached B, and was not acknowledged.

B and C hold the same bytes in both runs, and so do the ledger and the store. A note of B's promise does not help: one that is synced can be undone like the log, and one on another machine is what K was.
In the second run a majority of sound volumes must recover by itself, so a system does in the first too, without the write. With no mirror at all the argument is the same.

Making the acknowledgement wait for one more copy only moves the case to that copy's loss as well. `mirror: all` with three voters already puts each write on four disks.

**Tests.** `TestAKeeperThatReturnsWithMoreThanTheHistoryRaisesAnIncident`, `TestAKeeperIsAwaitedForAsLongAsNoRecoveryCanBegin` and, on real processes, `TestAKeeperThatReturnsTooLateRaisesAnIncidentAndGivesUpItsWrite`.
`TestAVolumeThatUndoesItsLastWriteAsItsMachineIsLost` shows the limit.
