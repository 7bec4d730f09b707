# A follower that awaited a snapshot was ready

**Found by** a model tester of faults under load.

**How it showed.** A follower was paused for 8 s of a bulk load, and woke to need a snapshot, which took 20 s. The gateway went on sending it clients, and 8 of 24 calls failed while two members served.

**Cause.** Heartbeats reach such a follower, and name no commit beyond its own log. So it had a leader, had applied all that it knew of, and said that it was ready, though it could apply no round.

**Fix.** It tells the gateway that it is slow while a snapshot arrives, until the request ends or has been silent for 5 s. A slow member still gets clients if no other is ready. Its report to the operators is unchanged.

**Options that lost.** The count of bytes received stays above zero if Raft ignores the snapshot, and a healthy member would have stayed slow. A count of open requests does the same when a sender dies unheard.
Overdue rounds are seen only once a client has waited, and on every member when the leader is the slow one.

**What remains.** It is ready before the first byte, in the first second of the install, and while it catches up by entries.

**Tests.** `member` `TestAMemberIsSlowWhileASnapshotArrives` and `TestATransferIsOverAsSoonAsItEnds`.
