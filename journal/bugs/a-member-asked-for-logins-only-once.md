# A member asked for the tokens in use only once

**Found by** a model reader of the fix for [ended tokens that came back](a-restart-of-all-revived-ended-tokens.md).

**How it showed.** In tests of real members. One that started while a peer was stopped never learnt what only that peer knew. One that rejoined after a recovery never got the news that it had missed. While the others can be asked, that does no harm. If they are then lost, the token ends early.

**Cause.** A member asked its peers once, at its start. Missed news was kept for a member's ID, and a member that rejoins has a new one.

**Fix.** A member asks each peer until it has answered, for up to 5 minutes. That goes for peers that join later too, and it asks them all again when its own ID changes. It dates an answer from its question, so asking can make no use more recent, and revives no token.

**Cost.** With auth on, two calls between each pair of members that meet, and a try at a silent peer twice a second for up to 5 minutes.

**Tests.** `member` `TestAMemberThatStartsAsksASilentPeerAgain` and `TestMembersThatMeetAgainAfterARecoveryLearnWhatTheyMissed` failed at their last step without the fix. For that run the old code put its one question off until auth was on.
