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

**A lost hand-over.** A busy leader has no lull. When it won its place back, the follower took the blame, and was replaced a minute later.
With five voters the heir does not need that follower's vote, so the loss says nothing against it, and the leader is now asked once more. The
record's term and time bound that, so any operator can do it. To wait for the laggard to show again would miss the 10 s limit. With three
voters a second try flapped for a follower that nobody hears, so there is none.

| on the three one-way cuts | seeds each | runs that failed |
| --- | --- | --- |
| The planner of 3b6a64f | 20,000 | 4 kept their leader after a lost hand-over, and 1 was looked at 2 s after its grace had ended. A whole cluster is now looked at when a grace ends |
| With the second try (867e8fd) | 30,000 others | 1, of three voters, kept its leader. 6 had two elections for a follower that nobody hears |
| Also waiting for the leader's last sync before the heir campaigns | The same 30,000 | 0 |

So a second try saves the follower, and fails as often: the reports can't tell a follower that the leader can't hear from one that nobody can.
The cure is not to lose. The leader waits until its loop has taken its last batch, and then for two of its mean syncs, 400 ms in all at most.

**Graces.** With 2 s before a hand-over and 5 s before a restart, some seeds had no new leader after 10 s. The worker
already waits 1 s before its first look, so they became 1 s and 3.5 s; the simulation was given the hints that wake a
worker at the same time. On real processes a leader that gets 100 ms of CPU in
every 800 was replaced after 7.3 s with the first, and 4.1 s with the second (one run each, on a busy host).

**A restart names its start.** A restart that is wanted again looks just like one that failed, and would have killed the
new process while it booted. The request now carries the start counter that it means to end, and the wait begins again
with each start.

**Caught only on real processes.** Reports are packed field by field, and the new fields were left out. Every planner test
and the simulation passed, and a follower with a hung disk was shown as healthy for three minutes.
