# A read of keys alone gave every key the lease 0

**Found by** a model tester of unusual requests.

**How it showed.** `get --keys-only` gave a leased key the lease 0, which the API defines as "no lease". It says that only values are left out, and etcd 3.6 gives the lease.

**Cause.** etcd 3.7 answers from its index, which has no leases.

**Fix.** The same transaction then reads the rows, 64 at a time, and takes their leases. The first try asked etcd for values at the gate and dropped them from the reply. It passed the test,
but a listing of all keys would have held the whole database in memory. The lessor knows only the present, so it can't answer for a revision.

**Cost.** Such a read now reads its values from disk, as in etcd 3.6. It was not measured.

**Test.** `member` `TestAReadOfKeysOnlyHasTheirLeases`.
