# wrong-1: a paused leader gave a stale read

**Found by** a model reviewer of what the code assumes of its platform.

**How it showed.** A leader was paused with its clock stopped, and its cluster was recovered without it. On waking it answered a linearizable read with an old
value.

**Cause.** A read could rest on a commit from the last 400 ms, by a clock that had not moved.

**Fix.** [No clock decides a read](../decisions/no-clock-decides-a-read.md): each waits for a commit that was proposed after it arrived.

**Cost.** A lone read takes as long as a write.

**Tests.** `TestOnlyARoundBegunAfterACallAnswersIt` and `TestACommitJustBeforeAReadProvesNothing`.
