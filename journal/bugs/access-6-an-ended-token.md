# A token outlived its password (access-6)

**Found by** a model tester of auth, on a member that caught up by snapshot. Signed tokens ended that case. Two model testers then found that an ended token still read on a member
that was a moment behind, and opened new watches on a stream that it already had.

**Cause.** The signature was checked once, before the gate's round, against whatever password the member had applied.

**Fix.** It is checked behind the gate, after the round (`member/tokens.go`). Put, Delete and Txn need no round first: they are checked again once their entry names the users' revision, and etcd fails them if that is old.
A stream is checked at each message, and ends with its password. A gate that is shut refuses the call, and no longer calls its token invalid.
A member that does not know a token to be in use asks the others, so a new member revives none that has ended, and one that missed a login refuses none that is live.

**Cost.** With a token, a new stream and each change but those three takes one more round.

**Tests.** `TestATokenEndsWithItsPasswordOnAMemberThatIsBehindAndOnItsStreams`, `TestANewMemberRevivesNoTokenThatAnotherKnowsToHaveEnded`.
