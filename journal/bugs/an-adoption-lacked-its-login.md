# An adoption lacked its login

**Found by** model readers of earlier fixes.

| how it showed | cause | fix |
| --- | --- | --- |
| After root's password was changed during a cutover, `adopt cutover` was still waiting three minutes later | The refusal was taken for a cut in the network, so the adoption went to the next operator every 6 s, and its patience began afresh | A refusal puts the cutover off at once, and says to repeat `adopt start`. The operator goes on answering for the seats |
| A second rebuild of the ledger brought back a finished abort, and the old cluster had no quorum | That record had forgotten its credentials, and a repeat of `adopt start` needed a quorum before it took new ones | The attempt takes them from the copy's members. Those never had a peer key, so `adopt start` also takes credentials for such an abort, which it checks at the peer ports |

**Cost.** None. The fleet can give its votes back only once it has a login again.

**Tests.** `TestACutoverIsPutOffIfRootsPasswordChanges`, and `adopter` `TestAnAbortThatARebuildBringsBackGetsItsCredentialsFromTheCopy` and `TestAnAbortThatARebuildBringsBackTakesCredentialsWithNoQuorum`. All failed first. The two rebuilds were not run on a real fleet.
