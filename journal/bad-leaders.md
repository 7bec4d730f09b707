# Seeing a bad leader

**Problem.** A healthy cluster has no worker, so a trouble that shows in no report is never looked at. Raft asks a leader
only for heartbeats, and the reports had only sync times and gaps in the member's own stream.

| trouble | first guess | why it fails | what is used |
| --- | --- | --- | --- |
| No CPU | The gap between two states, less the beat | It is zero whenever two states fit in one burst of CPU, and each zero restarts the wait | The second worst lateness of the last 8 beats, measured in the member |
| Applies nothing | None | Syncs are quick, and entries commit | How long the applied index has stood below the commit |
| Cut off one way | The follower knows no leader | True only if the follower is the deaf one | See below |

For the cut, the second guess was a follower whose commit index stands still. In the seeded simulation that missed the
10 s limit when the leader was the deaf one: it goes on sending entries, with its commit index, until its window of
unacknowledged messages is full. Only the leader knows at once, from the index that each voter has acknowledged. So it
reports its laggards.

**Flapping.** A follower that nobody hears must cost one hand-over, and then its own place. The blame was first kept in the
worker's memory. With two operators racing, the simulation moved the leader there and back every 5 s, each operator
blaming another one. It is now in the record.

**A hand-over can fail.** The heir loses if it lacks an entry that the other voters have. When the simulation began to count
re-elections, it showed a leader that won its place back every 8 s, since the follower that nobody hears could not vote. The blame
now holds for one term. It also showed why heirs lose: entries that a leader has not sent when it steps down go out after its
next sync. It now waits up to 400 ms for a moment with none. In 15,000 runs of five ailments, 4 failed without that wait and 1 with it.
The first comparison was 5 against 11 in 7,500, the other way round. The model then reordered Raft's messages, which etcd's streams don't.

**Graces.** With 2 s before a hand-over and 5 s before a restart, some seeds had no new leader after 10 s. The worker
already waits 1 s before its first look, so they became 1 s and 3.5 s; the simulation was given the hints that wake a
worker at the same time. On real processes a leader that gets 100 ms of CPU in
every 800 was replaced after 7.3 s with the first, and 4.1 s with the second (one run each, on a busy host).

**A restart names its start.** A restart that is wanted again looks just like one that failed, and would have killed the
new process while it booted. The request now carries the start counter that it means to end, and the wait begins again
with each start.

**Caught only on real processes.** Reports are packed field by field, and the new fields were left out. Every planner test
and the simulation passed, and a follower with a hung disk was shown as healthy for three minutes.
