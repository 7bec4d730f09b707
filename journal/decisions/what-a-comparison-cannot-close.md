# What no comparison closes

A copy can pass its own checksums and still be wrong, after a bug in etcd or a flip in memory before the sum was made. Copies are compared [at each start](../bugs/a-wrong-copy-answered-after-its-start.md) and every 5 s.
That left four ways for a wrong copy to be believed. Two are closed here, and two are limits.

## Closed

**A start that got no verdict opened after 5 s,** or at once if the other voter refused. Rows can't be summed while a compaction deletes some, so a long one was enough. A start now asks until it has a verdict.
The cost is that a member which starts into a compaction stays shut until that ends. It says so, and the operator restarts no other member meanwhile.
Comparing during the sweep was weighed and left: which rows will stay is known only to etcd's index, which is the thing in doubt.

**A snapshot with no vouchers was never withdrawn.** Those are release 2d3517c's. A dispute now withdraws them, like any that the kept copy did not vouch for. A restore then replays the archive from before them, or refuses.

## A limit: the 5 s until the next comparison

To close it, no reply may leave until a second voter agrees. A prototype did that for single calls. Replies that wait share one question, and the other voter answers once it has applied the same entry.
Each call took that path or the usual one at random, in the same cluster, so the machine's load falls on both alike. Three members on loopback, 1 KB values, three runs of 8 s on a 32-core VM at a load of 200 to 360.
The figures are the rise in the median time of a call.

| call | 1 client | 16 clients |
| --- | --- | --- |
| A put | +22%, -6%, +22% | +37%, +20%, +16% |
| A read just after a put | +24%, +45%, +148% | +8%, +16%, +25% |
| A read of an idle cluster, if the last agreement may stand for it | -2%, +2%, -2% | +5%, -1%, +3% |
| A read of an idle cluster, asking each time | +34%, +34%, +30% | +24%, +27%, +26% |

The third row is the only free one, and it leaves the window open. Sums cover the rows, and a read also goes through an index in memory, so a copy that goes wrong while idle shows only if another answers the same read.
The last row is the least that this costs, since the prototype's second voter did not even run the read.

So closing the window costs every call about a quarter more on loopback. Between zones it is a second round trip where there is now one. Every reply would also wait for the slower of two appliers.
A lone voter would stay exempt, and a bug that both copies share would pass. The prototype also left out watches, streamed ranges and peers of an earlier release, and no whole fix is built. `TestACopyThatGoesWrongAsItRunsAnswersNobody` was an expected failure until [a later fix](../bugs/a-wrong-copy-answered-until-it-was-compared.md).

## A limit: copies that are wrong alike

Take two runs of a cluster of A, B and C, in which C is away from some time on.

1. A client wrote x. A bug then turned it into y on A and B, and their sums were made from y. The entry has left their logs.
2. A client wrote y, and nothing went wrong.

Every byte that can be reached is the same in both: the databases, the sums, the logs and the ledger. A system must answer y in the second, or the loss of one voter in three would stop every cluster. So it answers y in the first.
Only another copy differs between the runs. C does, and it shuts the cluster when it returns. The archive does too, if there is one, and only a replay from a snapshot that was right would show it. That replay runs the same
etcd, and takes minutes for each database, so it can't come before a reply.

**Tests.** `TestACopyThatGetsNoVerdictAnswersNobody` and `TestADisputeWithdrawsTheSnapshotsThatTheKeptCopyDidNotVouchFor`. `TestCopiesThatAreWrongAlikeAnswerNobody` shows the last limit.
