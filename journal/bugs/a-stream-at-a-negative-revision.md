# A streamed read at a negative revision showed half a transaction

**Found by** a model tester of unusual requests, in about one read of 90 under writes.

**Cause.** The API says that any revision up to 0 is the newest. etcd pins the later parts of a stream to the first one's revision only for 0. In a transaction it calls a negative one compacted.

**Fix.** The gate makes it 0.

**Test.** `member` `TestAStreamedReadOfANegativeRevisionIsOfOneRevision`.
