# A waiter's read gave a lock two holders

**Found by** a model tester of the core, with etcd's own `concurrency.Mutex` and `Election`.

**How it showed.** One client held a lock, and a second had just put its key. The majority died, and a person gave an override. The second client's next read was answered as the cluster opened, and its `Lock` returned while the first client's session still lived.

**Cause.** We believed that every way to take a lock needs a lease, so the wait after an override refused only calls that use one. But these recipes end with a plain read, of the keys that were made before the waiter's own. The override had lost the holder's key, or given it a later revision, so the read found nobody.

**Fix.** During the wait, a read whose `max_create_revision` is older than the new history gets the same `Unavailable`, in a transaction too. A second model tester found that etcd's `RWMutex` asks by `max_mod_revision`, which the first fix had missed, so that counts as well. A waiter that is already watching the holder's key gets `compacted`, as it did before.

**Cost.** Any other read with such a filter is refused for as long. So is one whose revision the tenant compacts during the wait.

**Limit.** A recipe that lists every key and compares them itself can't be told from a plain listing.

**Test.** `member` `TestAfterAnOverrideNoWaiterReadsThatNobodyIsAhead` failed before the fix. The tester's script passes for an election. Its set-up for a mutex no longer works, now that a reply waits for a second voter's rows, so that form was run with this fix alone, and passed. The seeded simulation has no reads with filters, so it has no form of this.
