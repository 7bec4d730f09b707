# Times are in the log

**The problem.** A Raft log has no times, so each agent noted when it saw its member apply an entry, and the leader's notes went to the archive.
That was patched four times: for an [agent's restart](../bugs/a-restore-to-a-time-lacked-older-writes.md), a [member's](../bugs/a-restore-after-a-restart-lacked-a-write.md), and a paused agent,
[twice](../bugs/a-segment-claimed-the-time-of-waking.md). Then a checker slowed the survivor's link for 4.5 s and killed the majority's zone. The survivor had heard its leader's heartbeats all along and applied
quickly, so its agent took it to be current. A restore to a time exited 0, and lacked 62 writes from up to 3.1 s before it.

The cause of all five is the same: an observer can't know how late it sees. A heartbeat's commit index is capped at what the follower has, so a follower can't tell that it lags.

| option | what it costs |
| --- | --- |
| Trust only a leader's agent | After each election or recovery, up to 7 s can't be restored by time. Those are the seconds that people ask for. A paused agent still loses its times |
| Have each follower ask for the commit index twice a second | About 26,000 more rounds a second in a fleet of 17,000 members that is mostly idle, and every earlier patch stays |
| Propose an entry with the time twice a second | A sync on every member of an idle cluster |
| **Write the time into each request** | Chosen. 11 bytes in each entry, and 22 in one that was forwarded |

The time is a protobuf field whose number no message may declare, so every etcd skips it, and so do earlier releases. It travels with the entry through mirrors, tails and recoveries.

**Why it is right.** A request is stamped after it was sent and before it is committed. A restore takes the longest prefix whose stamps are all by the time asked for. So each write in it had been sent by then.
The first entry after it was committed later, and so was all that follows, so none of those had been acknowledged. That holds even for a request that waited for an election with its stamp on.

The archive's format is unchanged: its marks are made from the stamps, one for each 10 ms that had entries. The agent's notes, and its guesses at whether a member keeps up, are gone.
An entry of an earlier release has no stamp, and the times between its neighbours are refused.

## The archive stopped with the leader's agent

A member outlives its agent, and leads on. After 60 s the archive ended at revision 56 of 600, and `status` did not say so, since only that agent would have reported it.

| option | |
| --- | --- |
| Move the leadership | The leader must then choose an heir whose agent lives, or the office goes round. Every restart of agents would cost clients a hand-over |
| Have followers' agents watch the store | Two or four more listings for each cluster and round |
| **The operator asks a follower's agent** | Chosen. With the times in the log, any member's will do. It costs nothing while the leader's agent is heard |

The operator also knows when nobody has archived, and reports that after 20 s.

**Tests.** `TestARestoreToATimeLacksNoOlderWrite` and `TestTheArchiveGoesOnWithItsTimesWhileTheLeadersAgentIsDown`.
