# A restore to a time silently lacked older writes

**Found by** two model testers, of restores and of the core.

**How it showed.** After an agent's restart, or `down` and `up`, a restore to a time 11 s after 20 writes had none of them, and
exited 0.

**Cause.** Entries' times are noted in the agent's memory. The next agent stamped all that was not yet archived with its own first
mark, and the restore took that for their time.

**Fix.** A mark also says since when its entries can have been committed, which is known only while an agent hears a member that
keeps up. A time that lies more than a second into an unwatched stretch with writes is refused, and the two ends of the stretch
are named.

**Test.** `TestARestoreToATimeLacksNoOlderWrite`.

**Tried and left.** Marks on disk would cost a write for each state, and still miss what a member commits while its agent is down.
