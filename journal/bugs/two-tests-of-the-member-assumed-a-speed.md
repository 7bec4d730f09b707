# Two tests of the member assumed a speed

**Found by** CI, where each failed now and then on a loaded machine.

**`TestALeaseThatIsOverdueShowsNoNegativeTime`** gave 4,000 leases two minutes to end. A leader whose commits take over half a second [revokes 16 for each commit](revocations-piled-up.md), and 250 such commits take longer than that. Holding each sync for 600 ms shows it: the test failed after 130 s with "it never ends". It now fails only if no lease ends for two minutes. It never proved that it had met an overdue lease either, so `TestTheTimeLeftIsNegativeOnlyForALeaseThatHasGone` checks that rule by itself.

**`TestWritersWaitForALeaderThatIsSlowToApply`** counted commits to tell whether late writes got past a full queue. On a slow machine the earlier, large writes were still arriving, and counted as late ones. Allowing 20 for those let 20 late writes pass unseen. The test now reads the log, and allows none.
