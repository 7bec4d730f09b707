# A copy sent events under a right that had ended

**Found by** a model reader of [the fix for skipped writes](a-copy-that-skipped-a-write-still-answered.md).

**How it showed.** One member of three denied the revocation of a permission that the others applied. That user could still open a watch there, and got the key's history.

**Cause.** A watch's message needs only its own revision matched, and a change of rights makes no revision.

**Fix.** That holds only once the last entry that could change a user's rights has been matched too. Every kind of entry counts as one, but those known to change only keys and leases.

**Cost.** After a change of users or roles, the next event at each member waits for one round trip.

**Test.** `TestACopyThatSkipsTheEndOfARightSendsNoEventUnderIt` failed without the fix.
