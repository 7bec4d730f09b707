# A joiner that rejoined crashed every member

**Found by** a model tester of clients' records, who cut a zone off for 2 s while a new member there had started and was not yet added.

**How it showed.** Every member panicked with `failed to update; member unknown`, at every start. The cluster came back from the archive after 70 panics, and stayed blocked without one.

**Cause.** After a boot etcd proposes its name and address until that is applied, always with the ID that it booted with. The joiner rejoined under a new ID, so the old one was never a member's.

**Fix.** The proposal waits until the member has been added, and takes its present ID (`member/stranger.go`). Such an entry that is already in a log is skipped, and `rescue` keeps it from stock etcd.

**A wrong guess.** Skipping it with the other refused entries was not enough. etcd applies this kind again when it replays entries that the database has, and the applier was wrapped only at the first new entry. The test's third boot showed that.

**What else etcd keeps from its boot,** by a reading of its source:

| what | after a rejoin |
| --- | --- |
| The ID in the server, the cluster, the transport and Raft | Replaced |
| The ID in replies' headers | Replaced as each leaves |
| The ID under which its services raise `NOSPACE` | The member ends that alarm as its own |
| The prefix of its requests' IDs | Kept. The rest is a counter that starts from the boot's time |
| Its mark in Raft's memory | [It could be empty](a-rejoined-leader-had-no-mark.md) |
| The belief that it is a member | A call looks twice, and panicked if a rejoin or a removal came between. It now gets `Unavailable` |

**The other panics in applying an entry.** Package `fatal` covers those that a tenant's request can reach, and etcd's own checks of a call refuse an unknown sort. Those for an entry that can't be decoded, has no header or names two IDs need an entry that no member makes. The rest are for a disk that fails.

**Tests.** `TestAJoinerThatRejoinsPublishesOnlyItsNewID`, `TestTheNameOfAStrangerInTheLogEndsNoMember`, `TestOnlyAStrangerOutlivesAPanicInACall`, and `etcddir` `TestARescueKeepsTheNameOfAStrangerFromStockEtcd`.
