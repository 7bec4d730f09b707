# `apply` took more than the fleet could hold

**Found by** model testers of orders and of maintenance.

**How it showed.** With room for two clusters, ten calls at once were all accepted. And a cluster grew to five members on three machines, and stayed degraded.

**Cause.** Nothing tied the writes to the reading that the room was checked against. The check also only summed capacities.

**Fix.** A call that adds members first puts a claim in the ledger. It goes on if it fits beside the earlier claims, and otherwise waits for those to end, and checks again. That costs two writes for each such call. One version that every creation compares would have made the creations of a large file take turns. A dead operator's claim lasts a minute. Claims count volumes, and not bytes. A cluster that grows also needs an undrained machine for each member.

**Test.** `admin` `TestCallsAtOnceShareTheRoomThatIsLeft` and `TestWhatNoFleetFileCouldAskForIsRefused`.
