# A deposed leader failed a renewal

**Found by** a model tester, once, in a storm of faults.

**How it showed.** A stream of renewals ended with `Unknown: not a primary lessor`, though an election should only delay it.

**Cause.** A leader whose Raft loop has not ticked lately checks that it still leads. If it can't show that, etcd returns this error, where its other paths pass the renewal on. That was found by reading etcd, and was not reproduced.

**Fix.** The member makes the renewal again, for as long as its stream lasts. The gate still ends a stream that has no quorum.

**Test.** `TestARenewalThatAnElectionOvertakesIsMadeAgain`, with a stand-in for etcd.
