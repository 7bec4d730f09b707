# Renewals fell behind at a follower

**Found by** a model tester of the clients, and traced by another.

**How it showed.** On four busy cores, one Go client renewed 6,000 leases of 15 s through a follower, and gave up a third to a half of them. At the leader it gave up none of 8,000, and stock etcd without TLS at most 13. No renewal that was answered was broken.

**Cause.** A follower forwarded a stream's renewals one at a time, and the client repeats each every 0.5 s. Once the queue was that long, the gate also renewed each waiting one early, with no bound, on a connection of its own.

**Fix** (`member/renewals.go`). The renewals that have had their round are a batch. Each lease in it is renewed once, side by side with the others, and the replies keep the requests' order.
A lease has one early renewal at a time, and no other for a third of its TTL. They share 16 connections, and the leader answers them without waiting for its backlog, or so few would not do.

**Dropped.** No early renewal: that lost half as many, but it is what keeps a lease alive behind a slow round. And to let a repeat share a renewal that is under way, which would promise a TTL from before the request.
A first version had batches of 4,096, which hold no repeat of a client with more leases than that.

**Figures.** Leases of 15 s that one client gave up in 35 s through a follower. Three members, the client and two busy loops shared one core. Stock etcd had TLS. One run each.

| leases | before | after | stock etcd 3.7.4 |
| --- | --- | --- | --- |
| 3,000 | 2,570 | 0 | 967 |
| 5,000 | 5,000 | 3,001 | 2,898 |
| 8,000 | 8,000 | 7,674 | 7,997 |

So a member that lacks the CPU for its renewals still loses leases, as stock etcd does. The first case, 6,000 leases, was run again on three cores with six busy loops: all were lost before, and none after.

**Cost.** Up to 80 more connections from a follower to its leader, and two goroutines for each renewal.

**Test.** `member` `TestAFollowerKeepsUpWithThousandsOfRenewalsOnOneStream`, over a slow link. Without the fix its stream timed out after 8 replies.
