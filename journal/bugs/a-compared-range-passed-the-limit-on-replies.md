# A compared range passed the limit on replies

**Found by** a model tester of stress and disk faults. Forty read-only transactions that compared a prefix of 60 MB took 2.5 GB of a member's memory.

**Cause.** etcd loads every row of a compared range, and only a transaction's operations were counted.

**Fix.** A read-only transaction's comparisons count as listings. Those of a write need not, since writes are applied one at a time.

**Cost.** Such transactions take turns.

**Test.** `TestTheRangesThatATransactionComparesCountAsItsListings`.
