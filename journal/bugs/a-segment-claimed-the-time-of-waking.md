# A segment claimed the time at which its agent woke

- **Found by** a model tester of [the earlier fix](a-restore-to-the-advised-time-lacked-writes.md), in 2 of 15 pauses of a leader's agent for 7.5 s. A restore to the advised time lacked 413 acknowledged writes. Once a time in the middle of the pause was taken, and lacked 39.
- **Cause.** The overdue round of the archive ran as the agent woke. Its segment ended at a state from the start of the pause, and bore the time of waking. A restore reads no segment after the first that reaches its time.
- **Fix.** A segment's last entry gets the time of the state that showed it, and never that of the round. After a silence, a round waits half a second for the states in the connection.
- **Not chosen.** Reading one more segment, which does nothing for the last one in the store.
- **What remains.** By reading, a segment that ends while its leader is over a second behind with applying lacks those writes at its own time.
- **Tests.** `TestASegmentEndsAtTheTimeOfTheStateThatShowedItsLastEntry` and `TestNoSegmentEndsAtAStateThatWaitedInTheConnection`.
