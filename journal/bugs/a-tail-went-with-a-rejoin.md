# A tail went with a rejoin, a lost database or a late mirror

**Found by** the model that [kept a retired volume's tail](a-tail-was-deleted-with-its-volume.md), and listed these three cases as not done.

**How it shows.** A and B sync a write, B's disk undoes it, and B and C recover without A. A's copy has the write above its commit index. It was destroyed if A rejoined, if A had lost its database, or if it was A's mirror.
On real processes, `salvage` also printed nothing from a volume that was kept for such a write, since no override's loss named it.

**Causes and fixes.**

| case | cause | fix |
| --- | --- | --- |
| A mirror | The planner has no certificates, so it took any uncommitted tail for unacknowledged | It asks for the generation's `Ending` with the mirror's testimony, and keeps the mirror unless that rules the tail out |
| A rejoin | The new leader cuts the tail | Before the rewrite, the agent gives the tail to its own keeper as a sealed mirror. The ledger finds that within 10 s, and judges it as above |
| No database | The log's reader gave only the commit | It gives the end too |
| `salvage` | It knew only the losses of overrides | It holds a kept volume against the recovery that its log goes past |

**What was weighed.** Refusing the rejoin would cost a whole copy and a kept volume for a few entries. A file on the volume would need its own calls for `salvage`, drains and deletion, and would go with the volume. A mirror has all of that already.
The record has no room for a new mark, since older operators stop at one. A wrong guess: `Loss.For` hides just these entries, because it trusts the recovery.

**Tests.** `TestALateMirrorsTailIsKeptIfTheMajorityWasAtRest` was the expected failure. `TestAJoinersTailGoesToItsMachinesKeeperFirst`, `TestARetiredVolumesTailIsDoubtedUnlessACertificateRulesItOut`,
and on real processes `TestAWriteThatOnlyAnOldLeadersTailHasCanBeSalvaged`. Its first form left other clients writing, which put the commit into the log, so it missed the tail.
The seeded simulation judges mirrors by certificates, but does not set a joiner's tail aside, so this has no weakened form.

**Cost.** A hot rejoin makes one more call to its own member. A joiner with a tail waits for two syncs of its machine's disk, and does not rejoin while that disk takes no writes. A recovery from stopped members can leave a small mirror until the cluster is deleted.

**What remains.** If B and C only elect a leader, Raft cuts A's tail as any etcd does. No decision is made then, so nothing could tell that tail from the one of every deposed leader. Agents and operators of earlier releases keep nothing.
