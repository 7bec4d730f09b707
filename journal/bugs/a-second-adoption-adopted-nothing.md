# A second adoption adopted nothing

**Found by** a model tester of the clients, with no fault.

**How it showed.** A cluster was adopted, and then moved back to stock etcd as the manual says. That took 20 more writes. The same `adopt start` and `adopt cutover` exited 0, but copied and fenced nothing. The fleet's cluster lacked the 20 writes, and both took more.

**Cause.** A start with the same address and cluster ID was taken for a repeat. A restore with the same peers gives the same ID.

**Fix.** If an etcd answers at that address after a cutover, a start is a repeat only if seats have half of its votes. One that refuses the login counts as not fenced. One whose login times out counts as fenced, since a fenced cluster can log nobody in.

**A first try** gave that refusal a reason of its own, and so exit 3. `TestAdoptionsOnPlainHostsOutliveTheLedger` showed that a stranger under a taken name had always given exit 2, so it keeps that.

**Limit.** An etcd that is down, or that the given keys can't reach, still looks like one that the cutover has stopped. So [the command no longer exits 0 for any such repeat](a-start-after-a-cutover-exited-0.md).

**Test.** `adopter` `TestAStartIsARepeatOnlyWhileTheOldClusterIsFenced`, and the tester's case.
