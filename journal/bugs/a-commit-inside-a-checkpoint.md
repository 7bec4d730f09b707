# A commit inside a checkpoint ended renewed leases early

**Found by** a model tester of the clients.

**How it showed.** With 1,400 leases of 85 s, a follower was killed or stopped just after their time left was logged. It later led, and answered a renewal of each. After one more
change of leader, up to 462 were revoked within 46 s of that renewal.

**Cause.** etcd saves each lease of a checkpoint under its own lock. The database can commit between two, with the entry counted as applied, and a member that ends then never does the rest.
As leader it saw no checkpoint on those leases, so it logged no entry to clear one, and the others kept theirs. The checksums knew that these rows could differ, and called it harmless.

**Fix.** A member writes all of a checkpoint's rows under one lock, before etcd writes the same ones. It costs a second write of each row. A search of etcd's appliers found no other request that takes the lock twice.
One lease to an entry would have needed no hook, and a thousand times the entries. The last release logged no checkpoints, so none of its copies differ in this way.

**Test.** `etcdhooks` `TestNoCommitHasAPartOfACheckpoint`.
