# A token was taken in doubt, and a fresh one refused

**Found by** a model tester of the fixes that keep an ended token ended, and that tell a member of a login which it missed.

**How it showed.** A token that had idled for 5 to 7 minutes worked again after all members were killed. And a token of 30 s was refused after a recovery. The survivor had stalled during the login, and the member that took the login had restarted before it could tell that one.

**Cause.** A member took a token unless somebody knew that it had ended, and judged that by how long it had run. So every gap in the news was a wrong answer one way or the other, and each earlier fix closed one gap.

**Fix.** The rule is turned round. A token is taken only if its own date, or some member, shows a use in the last 5 minutes. Every 10 s a member passes its new uses on, and notes all that it knows of on its volume. The list of ended tokens is gone, and so is the minute of grace for a use that nobody was told of.

**A wrong guess.** The exact uses were first sent in a new field. Members refuse a request that has one, so they go in the old field. A member of release 0fae1978 adds a minute to them, as it did before.

**A regression.** A model tester showed that `down` and `up` then ended a token that had been used 17 s before, since a planned stop forgot the last 10 s as a crash does. A member that is told to stop now makes a last note, and passes its uses on. `TestAMemberThatIsToldToStopNotesItsLastUses` failed without that. It did not mend the tester's case, since `down` kills a local fleet's members. So a token's first use in a minute is also noted at once, with a rest of 20 times the last note's time between two. `TestATokensFirstUseInAWhileIsNotedAtOnce` covers that. The same tester noted two gaps that stay, and can only end a token early: a member that starts asks the others only once, and news that a member missed is dropped if it rejoins under a new ID.

**Cost.** While tokens are in use, a member makes one call to each other and one small synced write every 10 s, where it was once a minute. An outage counts as idle time. A use in the last 10 s before a crash may not count, nor any if no volume is left. A token's date is read by another member's clock, so it lasts longer or shorter by their difference.

**What remains.** [Tokens with no date](an-upgrade-revives-undated-tokens.md).

**Tests.** `TestAnEndedTokenStaysEndedWhenEveryMemberRestarts` now has no member refuse the token first. It and `TestAFreshTokenIsLiveAtAMemberThatWasNeverTold` failed without the fix. `TestATokenIsLiveAfterARestartExactlyIfItWasUsedLately` has the bounds.
