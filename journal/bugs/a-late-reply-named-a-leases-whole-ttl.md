# A late reply named a lease's whole TTL

**Found by** a model tester of the clients, who stalled one follower's disk for 5 s under 40 locks.

**How it showed.** Every renewal was answered with a TTL of 7 s, and 24 of the locks passed to their waiters 2.5 s later.

**Cause.** The leader renewed each lease when the follower's poll asked. The follower then waited seconds to apply the leader's commit, and answered with the whole TTL. A grant at a follower that applies late did the same, and so did any reply that waited behind others of its stream, or at the gate.

**Fix.** Each reply carries a time from which the leader is known to count (`member/answeredttl.go`). If that is half a second old, the leader is asked to start the count again. As the reply leaves, after the gate, what delay remains comes off its TTL, to the nearest second. If nothing is left the call gets `Unavailable`, since a TTL of zero would say that the lease has surely ended. A `TimeToLive` that was asked beside a slow round is asked again.

| not chosen | why |
| --- | --- |
| Only drop a polled renewal that is old | It mends one path of four |
| Only take the delay off | Behind a leader's backlog the renewal is made last, so the follower would take off time that the lease still has, and clients would give it up |
| Renew again as each reply leaves | Replies leave one at a time, so each renewal would make the rest later |

**Cost.** A slow grant or renewal makes one more call to the leader, and may name less than the lease's TTL. A leader of ddde32ba can't confirm that call, so in mid-upgrade it adds up to 1 s. Time on the network is not counted, as on stock etcd.

**Tests.** `TestALateReplyNamesNoMoreTimeThanTheLeaderHonours` fails on the old code only for a grant, since an early renewal mends a single lease in time. `TestARenewalThatWasHeldUpForItsWholeTTLIsRefused` and `TestTheDelayOfAReplyComesOffItsTTL` cover renewals.
