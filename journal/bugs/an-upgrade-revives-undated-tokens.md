# An upgrade revives tokens that have no date

**Open.** Found by the design of [the rule for tokens](a-token-was-taken-in-doubt.md).

**How it shows.** A cluster is upgraded from release fa634de9 or earlier. For 5 minutes after its first member's upgrade, a token of that release works again though it had ended, unless an old member still runs and refuses it.

**Cause.** Those releases date no token, keep uses only in memory, and have no call that lists them. Once they have stopped, a token that was used a second ago and one that ended a week ago look the same.

**Weighed.** To refuse them all. An upgrade would then end nearly every token in use, since old members pass a use on only once a minute and a roll is quicker. That was judged the worse of the two. The 5 minutes are now noted on the volume, so a later restart does not begin them again.

**Test.** `member` `TestAnUpgradeRevivesNoTokenOfAnEarlierRelease` is the expected failure.
