# find-2: a restart ended a token that was in use

**Found by** a model tester of logins.

**How it showed.** A token was used at a follower, which was stopped 5 s later. 33 s after that use, every member said `invalid auth token`.

**Cause.** A member told the others of uses once a minute, so its last minute was lost with it.

**Fix.** It tells of a use at once, and then of no other for a minute. So the others are at most a minute out of date, and they allow for that minute unless every member can say that the token has ended. That covers a crash as well as a planned stop.

**Cost.** While a member is silent or has just started, an idle token can last 6 minutes. Before, it could always do so.

**What remains.** A member that dies within a round trip of a use, or is cut off during it, has told nobody. The token then counts from the use before.

**Tests.** `member` `TestATokenOutlivesTheMemberWhereItWasUsed` and `TestATokenThatNobodyUsesEnds`.
