# A volume that was short of its mirror counted again as a joiner

**Found by** a model tester of [the fix before it](a-second-decision-dropped-a-mirrors-write.md), on real processes.

**How it showed.** As there, but a third voter was fresher than the volume that had undone a write, so that volume became a joiner. The keeper died before its tail was read, and stayed away. After 25 s the next generation went on without the write.

**Cause.** A joiner is rewritten into the new generation at once, with the log that it had. The mark that it is short counted only while it named the old generation.

**Fix.** It is no evidence for as long as its log ends before what the abandoned generation began with. It is still a base. The case has a new field for this, so every earlier certificate keeps its verdict.

**Cost.** As for a source: if that keeper is gone for good and the majority needs the volume, it takes an override. A member that merely died mid-save looks the same, and `plan` then says wrongly that its writes were rolled back.

**What remains.** A decision that takes its tail from another voter's mirror may not have read the short volume's own. Nothing is marked then, and the write is lost if the keeper stays away for 25 s. One rerun showed this.

**Test.** `TestAShortVolumeThatWasRewrittenAsAJoinerIsStillNoEvidence` fails without the fix. The tester's case kept the write in 3 of 3 runs, of which one was saved by a floor. No second tester has tried this fix.
