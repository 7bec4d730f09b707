# A takeover went on from an old copy that had forked

**Found by** a model tester of suspected losses. All operators started on old copies while the machines were off, and rightly answered nothing. Two died, the machines returned, and the third took over. An order was gone, and a revoked admin was let in.

**Cause.** A survivor joins its log to the holders' by term and index. An old copy that elects a leader uses the true ledger's terms again, so that proves nothing. A takeover then skipped the comparison of histories that a start makes.

**Fix.** The manifest names the floor that a takeover goes on from. Before its epoch begins, the data must pass a start's check against that floor, also after a crash. Otherwise the ledger stops as an old copy.

That alone had a hole. Each start rewrites the whole list of starts, on condition of its revision. A true start, replayed on a fork with another start at that revision, would have hidden the fork. The condition now includes the list's value.

**Cost.** A start's entry is twice as large.

**Test.** `TestNoTakeoverGoesOnFromACopyThatForked`.
