# A restart of all members revived ended tokens

**Found by** the design of [the fix for a roll](a-roll-revived-ended-tokens.md), which left it as a limit.

**How it showed.** A token was refused for idleness. Every member was restarted at once, and the token worked again.

**Cause.** Only the members' memory said which tokens were in use.

**Fix.** A token's serial has the time of its making. Each member notes on its volume that all tokens from before some time have ended, but for those that it lists. It does so each minute while there are logins, and before it first refuses one. The note says nothing of any other token, so an old or lost one ends none early.

**Not chosen.** A list of the tokens in use. One that missed the last logins would end them.

**Cost.** One small synced write a minute for each member, while tokens are in use. Clocks that differ by over 5 minutes can end a token at such a restart, and its client logs in again.

**What remains.** A token that a member of an earlier release made has no time, and is taken as before. So is one that ended in the last minute, and was never refused. A token that had not ended gets 5 new minutes.

**Tests.** `TestAnEndedTokenStaysEndedWhenEveryMemberRestarts` failed without the fix. `TestANoteOfEndedTokensHasNoneThatMayBeLive` has the bounds.
