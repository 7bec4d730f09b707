# A wrong copy answered until it was compared

**Found by** the design of [the comparisons](../decisions/what-a-comparison-cannot-close.md), which left it open for its cost.

**How it showed.** A member was made to store a value that nobody wrote, as a bug in etcd might. Reads, streamed reads, transactions and watches all got that value, for up to 5 s.

**Cause.** Checksums are made from what was applied, so only another copy can show such a fault. Copies were compared every 5 s.

**Fix.** A reply or event leaves only once another voter has shown the same mark, at that change or a later one (`member/match.go`). The gate's last check comes after that wait, since a lease can end during it.
Replies share one question, which travels with Raft's messages. An earlier release drops it, so after 100 ms the member makes the comparison's own call too, until a question is answered again. A mismatch raises no alarm: replies wait, and the comparison shuts the cluster as before.

| not chosen | why |
| --- | --- |
| The comparison's verdict | It has none while a compaction deletes rows, which can take minutes |
| Only the comparison's call | Each write would cost HTTP calls, and each election new handshakes |
| The latest mark stands for all that was read | etcd gives watchers an event before its write ends, and so before it has a mark |
| Each message of a stream waits for the latest change | A busy watch would get one message for each round trip. An event waits for its own revision, and only the first part of a snapshot or a streamed range waits |

**Cost.** Three members on loopback shared four cores, with their files in memory. These are medians of three turns of `BenchmarkTenant`, on a host at a load of about 100.

| call | before | after |
| --- | --- | --- |
| A put, one client | 0.67 ms | 0.85 ms |
| Puts, 32 clients | 9,700 a second | 7,600 a second |
| A read of an idle cluster | 0.60 ms | 0.56 ms |

Between zones, a write, an event and a read that follows a change take one more round trip. They also wait for the quickest other voter to apply the entry. So if one voter of three is down and another is being defragmented, replies that follow a change wait, and fail after 7 s.
A write that commits just before its majority dies is now answered after the recovery, or gets an unknown outcome.

**What remains.** A lone voter has nobody to ask, and a recovery's source is one. Marks cover rows, and not etcd's index of keys or the leases' time left, which are only in memory. Renewals and `Status` don't wait. A member of an earlier release still answers at once.
The seeded simulation has no values that a copy could get wrong, so this is tested only on real members.

**Tests.** `TestACopyThatGoesWrongAsItRunsAnswersNobody` failed in all four kinds of call, at a leader and at a follower. There are also `TestRepliesAreMatchedByAVoterOfAnEarlierRelease`, `TestAReplyNeedsItsMatchAndThenAnOpenGate` and `TestOnlyAnEqualMarkMatchesAChange`. The tests of elections and hot recoveries were run once with every second member on ddde32ba.
One test required a follower to answer before its only peer had applied the write, which is what the fix forbids. It now requires the follower to apply it by then, and still fails without offers.
