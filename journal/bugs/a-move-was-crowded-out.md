# A key's move was crowded out of an override's request

**Found by** the model that [made an override follow moves](an-override-deleted-a-key-that-had-moved.md). After some 20,000 lost puts the request to the source was full. It heard of a lease's release and not of a key's move before it, and deleted the key.

**Cause.** The operator did not know which puts matter, and kept the first.

**Fix.** Once the room has run out, it asks the source's agent for the keys of its long leases, as `plan` does. The first put of such a key under each other lease, or none, gets 4 MiB of further room, also where the log's beginning is cut.
Dropping every release after the first put that is left out was turned down: it would revive each later lock.

**Cost.** Only such an override waits for that listing: a second fetch of its backup, if it has one, and a search of up to 10 s. It gives up after a minute.

**Still open.** The key is still deleted if the listing fails or lacks it. It names 10,000 leases and 1 MiB of keys, and none that only a mirror adds to the source. So is one behind some 18,000 other moves. `TestAnOverrideKeepsAMovedKeyThatItsSourceDidNotList` is an expected failure.

**Tests.** `leaselogs` `TestAnOverrideKeepsAKeyThatLeftALeaseAfterManyLostPuts`, which was an expected failure, and `acceptance` `TestAnOverrideHearsOfAMoveBehindMorePutsThanItsRequestHasRoomFor`.
