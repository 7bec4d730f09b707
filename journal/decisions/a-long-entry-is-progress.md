# Work on a long entry is progress

**The problem.** From outside, an applier that hangs and one that is at work on a huge transaction looked the same: entries are committed, and none is applied. So [the last fix](../bugs/a-long-entry-was-begun-again-and-again.md)
waited 15 minutes for both. A deadlock then cost 15 minutes, and an entry that took longer, or whose voter restarted in its first minute, was still begun again in each new generation.

| option | |
| --- | --- |
| A longer wait | It only moves the limit, and every deadlock pays for it |
| The process's CPU time | An applier in an endless loop would be waited for for ever |
| Count the backend's reads | A count of keys reads only the index, and clients' reads and compactions use the backend too |
| **Count the applier's operations on keys** | Chosen. One atomic addition each. An entry has only so many, so the wait ends without a timer |

A member *toils* once it has done operations of one entry over a second or more, the last of them within a minute. One that hangs in its first operation, as on a disk, never does.
The planner restarts no voter that toils, gives up no boot and no source for it, and no longer has a limit of its own.

A voter that finishes first is a quick copy, as before. If the others are over 5 s behind it, the cluster goes on from that copy in a new generation, which does not begin the entry again.

**Tests.** `TestALongEntryCostsNoGeneration`, `TestAMemberSaysThatItIsAtWorkOnALongEntry` and `TestAnApplierThatHangsDoesNotToil`.
