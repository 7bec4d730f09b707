# A member that missed a login was never told

**Found by** a model reader of [the fix for a roll](a-roll-revived-ended-tokens.md).

**How it showed.** A member was cut off for two seconds during a login, and never learnt of that token. If the others had then restarted, its word would have ended the token, and they would have inherited that. A model tester of the clients showed the same on real processes: a member stalled for 2.5 s during a login, was then a recovery's only survivor, and refused the token. That case passes with the fix.

**Cause.** A use was told once, and a failure was passed over.

**Fix.** A member that fails to take the news is sent all that the teller knows, at each chore until it does or the news is stale.

**Cost.** A call to a dead member at each chore, for up to 6 minutes after a login.

**What remains.** If all who knew of a token restart before such a member is in reach again, the token ends, and its client logs in again.

**Test.** `TestAMemberThatMissedALoginIsToldLater` failed without the fix.
