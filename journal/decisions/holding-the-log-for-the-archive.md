# The log is held until the archive has it

**The problem.** [The first hold](../bugs/a-bulk-load-tore-the-archive.md) knew nothing of the store. It kept 2 minutes of log and 1 GiB at most, so a store that was down for longer, or a load that outran it, left a gap
though the volume had room. And it kept those 2 minutes when the archive already had them.

A member must know how far the archive has got. Followers must too, since any may come to lead.

| option | |
| --- | --- |
| Always hold up to half of the spare room | Every volume would stay half full of log |
| Each follower's agent lists the store | A day's archive is 12 requests, for each of 13,000 followers |
| Put the figure in Raft's log | A sync on every member, and an idle cluster would archive its own notes for ever |
| **The agent tells the leader, and followers hear it with its mark** | Chosen. One local call for each upload. Followers already ask for the leader's mark every 5 s |

A member lets go of a file once the archive has all of it, or when its held log passes half of the volume's spare room. One that has had no word, as in a fleet with no archive, holds 2 minutes as before.

A round of the archive had one minute in all. It reads its whole backlog before the first upload, so a large one would never have begun. Each upload now has its own minute.

**Cost.** While the store is down a member's log grows, and takes a file descriptor for each 8 MiB. A recovery reads only the last files, so it is no slower.

**The limit.** Beyond that room either writes wait for the store or the archive has a gap. It has the gap, `status` says so, and the next snapshot ends it.

**Tests.** `TestALogThatIsFarAheadOfTheStoreIsHeld`, `TestTheLogIsHeldBackWithinBounds` and `TestAFollowerLetsGoOfTheLogThatItsLeadersAgentHasArchived`.
