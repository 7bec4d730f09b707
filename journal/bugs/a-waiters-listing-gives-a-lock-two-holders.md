# A waiter's listing gives a lock two holders

**Found by** the design of [the fix for etcd's own recipes](a-waiters-read-gave-a-lock-two-holders.md). It is a stated limit.

**How it shows.** A holder and a waiter have each put a key under a prefix, and an override loses both. The waiter lists the prefix, finds no key that is older than its own, and takes the lock.

**Why no server can prevent it.** Take two runs with the same surviving disk. In one, the lost writes are those two keys. In the other there are none, and a client lists that prefix for its own reasons. The new generation gets the same request, and has the same data. It can only refuse every listing, for the whole wait. That lasts 1.1 times the longest TTL, which is over an hour under Kubernetes, and we promise to serve reads meanwhile.

Refusing only listings that are empty, or sorted by creation, fails both ways. A recipe can sort for itself, another key may have survived under the prefix, and a controller's first listing is often empty.

**What a recipe can do.** It can list with `max_create_revision`, as etcd's own do. To check that its own key is listed is not enough: a deposed leader's log may have that key without the holder's.

**Test.** `TestAfterAnOverrideNoWaiterThatListsItsQueueFindsItEmpty` is an expected failure.
