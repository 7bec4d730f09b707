# Renewals fell behind at a follower

**Found by** a model tester of the clients, and traced by another. It is open.

**How it showed.** On four busy cores, one Go client renewed 6,000 leases of 15 s through a follower, and gave up a third to a half of them. At the leader it gave up none of 8,000, and stock etcd without TLS at most 13. No renewal that was answered was broken.

**Cause.** A follower forwards a stream's renewals one at a time, and the client repeats each every 0.5 s. Once the queue is that long, the gate also renews each waiting one early, with no bound, on a connection of its own.

**Tried.** A build with no early renewal lost about half as many. But that renewal is what keeps a lease alive behind a slow round. The rest needs renewals forwarded side by side, which was not built.
