# A paused old leader ends renewed leases

**Found by** a model tester of the clients, once: during an adoption, "lease not found" came 0.2 s after a renewal.

**How it shows.** Three members of stock etcd 3.7 have leases of 3 s that are renewed every 0.2 s, and their leader is paused for 5 s. As it wakes, leases end a moment after an answered renewal.

| clients at | pauses | leases that ended early |
| --- | --- | --- |
| the old members, with no fleet at all | 20 | 53, in 6,379 renewals |
| the copy's address | 20 | 6, in 3,848 renewals |

**Cause.** It is stock etcd's. By its code, the woken leader finds that its leases have run out, and checks that it still leads only if it has not ticked lately. Its first tick races with that check. The revocations then go to the new leader as ordinary proposals.

**Neither the relay nor the copy ends a lease.** The relay passes renewals and their replies on unchanged. A copy revokes nothing while it follows, refuses such an entry of its own, and starts every lease afresh as it opens.

**Why it stays.** The revocation is committed in the old cluster, which is the one that serves until the cutover, and its own clients see the keys go. A copy that kept the lease would differ from it. The fleet's own members tie each revocation to the term that made it, so this ends with the cutover. The manual now says so.
