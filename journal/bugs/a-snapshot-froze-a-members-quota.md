# A snapshot froze a member's quota

**Found by** a model tester of the clients.

**How it showed.** A follower was away while its tenant freed a full database, and caught up by snapshot. From then on every put through it failed with `database space exceeded`, and raised the alarm for the whole cluster.

**Cause.** etcd's services for clients keep the backend that they were made with. An install replaces it, and the closed one's size never changes.

**Fix.** A replaced backend gives the size of the one in use (`sums/backend.go`). Those services ask it nothing else. They still keep its table of checksums in memory, one at most, until the client port is next opened.

**Wrong turn.** The test first filled a fixed quota, which bbolt's file crossed by chance. It now sets the quota from the file.

**Test.** `member` `TestAMemberThatCaughtUpBySnapshotJudgesTheQuotaByItsNewDatabase`.
