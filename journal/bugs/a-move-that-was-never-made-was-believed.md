# A move that was never made was believed

**Found by** a model tester of the operator's tools, before a release had it.

**How it showed.** A rehearsal of the loss of every operator's host noted its addresses in production's store. When production's operators were next down, its machines took those for good. And a replacement that was prepared while no operator answered, and never started, later stopped the sound operator that it was meant for.

**Cause.** The [fix for operators that all get new hosts](operators-on-new-hosts-never-met.md) saved the store's note, and the command's own plan, as moves that had happened. Nothing withdraws a move. The note was also written with no check of the store's owner.

**Fix.** Both now say only where to look. A part dials that host, whose name the operator's certificate has, and saves what the operator itself says. Plans are kept apart, in `planned-moves.json`. Only the installation that owns the store writes the note.

**Dropped.** To withdraw a plan once its operator answers. A second replacement from the same outage would still have carried it.

**Cost.** A plan that was never used can delay a command's first call to that operator by 2 s. The others answer meanwhile.

**Tests.** `cli` `TestAReplacementThatIsNeverStartedMovesNobody` and `TestOnlyTheStoresOwnerNotesMovesAndOnlyAnOperatorConfirmsThem`.
