# A copy that skipped a write still answered

**Found by** a model tester of [the match before each reply](a-wrong-copy-answered-until-it-was-compared.md).

**How it showed.** One member of three denied a write that the others applied and acknowledged. Its linearizable reads gave the old value for 3 to 4 s, until the comparison shut the cluster. Sent to that member, the write got a definite refusal, and took effect.

**Cause.** A reply waited only for the copy's last change. A skipped write makes none, so nobody was asked.

**Fix.** Before it vets an entry that could write, a member notes its index. A reply needs a match at that entry or a later one. Kinds of entry that change no copy's mark are left out, barriers among them, so reads alone cause no questions. A kind that is not listed counts as a write. Marks and messages are as before, so ddde32ba answers as it did.

| not chosen | why |
| --- | --- |
| Match the last applied entry of any kind | Each read that needs a barrier would ask again |
| A mark for each write that changes nothing | Failed compares would push out the 4,096 marks that old copies are compared by |

**Cost.** A write that changes nothing, such as a failed compare, now takes the round trip that other writes take. So does the first reply after it at each other member. This was not timed.

**What remains.** A watch's message needs only its own revision matched. So a copy that skips the revocation of a right can still send that user events up to its last matched revision, until the comparison. A member of an earlier release still answers at once. The seeded simulation has no values that a copy could get wrong, so this is tested only on real members.

**Tests.** `TestACopyThatSkipsAWriteAnswersNobody` failed in all four of its cases without the fix. There is also `TestAWriteThatChangesNothingNeedsOneMatch`.
