# One bit in an agent's files blocked a cluster or stranded a member (hang-19)

**Found by** a model tester of stored data.

**How it showed.** A digit flipped in `floors.json` named an entry that never existed. The floor spread, and the next recovery was blocked with three
sound volumes. A digit flipped in `seals.json` made the agent refuse every start of one member, for ever.

**Cause.** The files had a version and no checksum. So had the newer `mirrors.json`, `ledger.json` and `wardens.json`, and the member's `member.json`,
where a flipped digit could lengthen the lease that an override waits out.

**Fix.** `durable.Envelope` puts one checksum over the format, the owner and the value. It is checked before the format, so a flipped version is damage
and not "a newer program". A file of the first release is read as it is and written again at the next save. Damage that it already had can't be seen.

**Tests.** `TestNoFlippedBitInTheAgentsFilesIsBelieved`, `TestStateIsMigratedAndKnowsItsOwner` and `TestNoFlippedBitInTheNotesLengthensALeaseOrBarsTheMember`.
