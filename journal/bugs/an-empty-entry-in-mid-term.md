# An empty entry in mid-term restarted the leases

**Found by** a model that read the member's lessor.

**How it showed.** A test gave a real member empty entries, such as Raft logs in place of a membership change that it drops. A lease of 2 s was still alive after a minute.
By reading, each also made the leader forget which revocations were in its log, so such a lease could be renewed and then end. That race was not staged.

**Cause.** etcd promotes its lessor at every empty entry, and the member took each for the start of a term.

**Fix.** A promotion in the term in which it already leads does nothing.

**Test.** `member` `TestAnEmptyEntryInMidTermRestartsNoLease`.
