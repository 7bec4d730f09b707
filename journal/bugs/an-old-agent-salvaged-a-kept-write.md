# An old agent salvaged a write that was kept

**Found by** the model that [mended the fingerprints](salvage-matched-no-fingerprint.md), as what that fix left. A model fixer showed it on the program of ddde32ba.

**How it showed.** A copy of a fleet was restored to its store's history, and its machines then ran ddde32ba. `salvage` printed a write that both histories had, with no mark.

**Cause.** The agent decides which of a volume's writes were lost. That release matches no fingerprint, and does not know that two histories may share positions.

**Fix.** Where either counts, the operator asks whether the agent has a call that came after both were mended. If not, it marks each write `mayBeKept`, and the command exits 3.

**Not chosen.** To refuse, which would also have held up a drain of that machine.

**Cost.** Agents of fa634de9 are doubted too, though they match fingerprints. What a drain uploads from such an agent keeps its marks.

**Tests.** `acceptance` `TestSalvageDoubtsWhatAnAgentOfDdde32baCannotJudge` failed without the fix. `etcddir` `TestDoubtMarksEachWriteAndChangesNothingElse`.
