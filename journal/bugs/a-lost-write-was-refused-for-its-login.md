# A write that a lost leader had logged was refused for its login

**Found by** a model tester of the core.

**How it showed.** A leader logged a put with a token, and was lost. The user's password was changed, and the client was told `invalid auth token`. After an override from that leader the put was there. With auth disabled instead, a transaction was answered by one branch, and the override ran the other.

**Cause.** A lost proposal was noted only if it was made again. One that failed its last check, of its login or of the bound on leases, was not. So nothing [withheld](a-second-proposal-said-too-much.md) that refusal, or the result of the call's next try.

**Fix.** It is noted before the check, whatever follows. The other ways in which a lost proposal is not made again end in a time-out, whose outcome is unknown.

**Cost.** Such a client gets `Unavailable` up to a second later, unless the lost leader vouches for its term.

**Rerun.** The tester's script passed twice for the put and twice for the transaction.

**Test.** `member` `TestALostProposalThatFailsItsLastCheckIsNotRefusedForCertain` failed without the fix. The seeded simulation has no form of this.
