# One zero byte in the scheduler's journal made every volume gone

**Found by** a model tester of the operator's tools.

**How it showed.** While a local fleet was down, one byte near the top of `sim/scheduler.jsonl` became zero. After `up` its cluster was `Blocked` on three
untouched volumes, and the journal had been written afresh without them. A missing file did the same.

**Cause.** A loss of power can leave zeros after the last sync, so everything from the first zero on was dropped.

**Fix.** A broken line is passed over only if a loss of power explains it: it is the unfinished last one, or its zeros end at a sector's end. Whole lines after it are
kept, since each is a true state of one volume. Any other is refused by file and line, and the file is left alone. A marker beside the journal shows that it
was begun, so a missing or emptied one is refused too.

**What remains.** The journal has no checksums. A whole sector of synced lines that turns to zeros looks like one that was never written, and loses those lines.
Only the simulated platform has this file. On plain hosts and Kubernetes the ledger has that list.

**Tests.** `scheduler` `TestADamagedOrMissingJournalIsRefusedAndKept`, `TestLinesAfterAnUnwrittenSectorAreKept`.
