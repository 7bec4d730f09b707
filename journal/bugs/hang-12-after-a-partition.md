# hang-12: a healed partition flooded the network, and a second outlasted itself

**Found by** a model tester on separate machines.

**How it showed.** When a cut ended, a follower was sent its backlog dozens of times. After two cuts in a row, a member took no write until long after the
second had ended.

**Cause.** Raft sends the backlog again for each heartbeat that is answered, and those had queued up. Connections that a member had dialled had no time-out, and
waited for TCP's back-off.

**Fix.** [A repeated append is dropped](../decisions/after-a-partition.md#the-flood), and [the dialling end](../decisions/after-a-partition.md#the-dialling-end) has a time-out too.

**The script for the second cut** still fails now and then. In five runs that also listed the members, four took a write within 0.5 s. In the fifth the operator
had replaced the member that was cut off, and the script went on asking its old address.

**Tests.** `TestABacklogIsSentOnceForABurstOfHeartbeatsAndAgainIfItIsLost` and `TestADialledRaftConnectionFindsASilentPeerByItself`.
