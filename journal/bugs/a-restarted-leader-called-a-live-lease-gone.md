# A restarted leader called a live lease gone

**Found by** a model tester of the core.

**How it showed.** A client at a follower was granted a lease of 60 s and asked for its `TimeToLive`, as the other two members crashed. The answer was -1, in 2 of 40 crashes. A second later the lease had 60 s.

**Cause.** The follower passed the question to the member that it still took for its leader. That had restarted, with the grant in its log but not known to be committed. etcd says that a lease is not found before it asks whether it leads, and a follower takes that as final. [The earlier fix](a-follower-called-a-new-lease-gone.md) waited for Raft's commit index, which only a leader knows, and only after an entry of its own term.

**Fix.** A member answers a call about a lease that was passed on only if Raft says that it leads, and once it has applied the first entry of that term. Any other refuses, and the follower asks again.

**The same mistake elsewhere.** Renewals take the same check. etcd refuses those at a follower, but not at a member that has gone from leading one term to leading another, and has yet to apply what came between. Early and polled renewals never say that a lease is gone. A leader's own clients are answered after a round.

**What remains.** A member of an earlier release can still give that answer, until it is upgraded.

**Rerun.** The tester's script had no wrong answer in 160 crashes.

**Test.** `member` `TestAMemberThatDoesNotLeadCallsNoLeaseGone` failed without the fix. Its first form failed now and then with the fix too: the restarted member did not know that its peer had been promoted, and rightly led alone, with its whole log.
