# An old member that was behind showed through the relay

**Found by** a model tester of the clients.

**How it showed.** During an adoption, 33 of 1,500 transactions that only compared were answered from before the client's own put. With one old follower cut off, 3 of 9 watches at the new address stayed silent.

**Causes.** etcd takes a transaction with no operation for serializable. And the relay asked for a leader only if its client had.

**Fixes.** Such a transaction is sent with an empty one inside, so it goes through the log. Every relayed watch asks for a leader, and ends with a plain `Unavailable` if its client had not.

**Cost.** Such a comparison takes as long as a write. A watch that is opened during an election of the old cluster must be opened again, as etcd's Go client does.

**The list of leases** was stale too, since stock etcd gives it from memory. The relay now takes it only from a member that has just applied an entry, which costs a few writes.

**Tests.** `oldetcd` `TestATransactionThatOnlyComparesIsLinearizable`, `TestTheListOfLeasesIsLinearizable` and `TestEveryWatchLeavesAnOldMemberWithNoQuorum`.
