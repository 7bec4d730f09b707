# A dead attempt's seat stopped the old cluster

**Found by** a model tester of adoption.

**How it showed.** The operator died while a seat voted, the old cluster dropped its log, and a follower died. With the operator back, no write was taken in 110 s.

**Cause.** The leader wanted to send that seat a snapshot, which goes only to its URL. That port had gone with its attempt. The simulation delivers snapshots like other messages, so it never saw this.

**Fix.** Such a seat answers a heartbeat by asking for a read index, and then acknowledges that index. It agreed to everything already. The request's context is random, since Raft must never see one twice.

**Options that lost.** A heartbeat names no index beyond the seat's own. The leader's status may need a login, and so a quorum.

**Cost.** Twice the heartbeats until the seat is removed.

**Test.** `adopter` `TestADeadAttemptsSeatVotesAgainWithoutASnapshot`.
