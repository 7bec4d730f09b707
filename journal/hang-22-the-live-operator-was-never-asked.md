# hang-22: agents never asked the live operator

**Found by** a model tester of the control plane, and one who followed up leads from the code.

**How it showed.** With `lease: 3m` and one dead operator, or with only the last of five alive, leases ran out. A paused cluster that was short of a member then
shut, though it and the ledger had their quorums.

**Cause.** An agent asks one more operator after each sixtieth of the lease, gives up after 3 s, and begins with the same one again.

**Fix.** Only in part. An agent that reaches no operator now gets its lease from [the wardens](wardens.md), and both fault scripts pass.

**Still open.** The order of asking is unchanged, so such an agent still misses the live operator.

**Test.** `TestClustersWithAQuorumServeWhileMostWardensLive`. None has a long lease or five operators.
