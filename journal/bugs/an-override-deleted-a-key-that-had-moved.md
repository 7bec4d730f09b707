# An override deleted a key that had left its released lease

**Found by** a model tester of [a fix for restores](a-restore-revived-a-long-lease.md), which was undone for the same fault.

**How it showed.** A key was under a lease of an hour. In writes that an override gave up it was put again with no lease, and the lease was revoked. The override applied only the revocation, and so deleted a key that had never gone.

**Cause.** The search of lost entries followed the puts that gave a lease a key, and not those that took one away.

**Fix.** It notes every put that may change a key's lease (`etcddir/replaced.go`). If one with another lease, or none, comes before the release, that key stays, and so does the lease. The generation's first entries delete its other keys.
The log does not say which branch of a transaction ran, so both count. A put that runs only if its key is absent does not: the key had then been deleted. That is how a lock is tried for, so a contended lock is still released. [A later fix](a-failed-try-revived-a-released-lock.md) corrects that both ways.

| other way | against |
| --- | --- |
| Keep the key with no lease | A lock that had moved to another lease would be held for ever |
| Keep the whole lease | Its other keys were released, and would come back |
| Replay the lost entries on a copy | It needs all of them, with their values, and an override is for when they don't join |

**Cost.** The search keeps a hash of each key that was put. A released lock comes back if someone also tried to overwrite it, and failed. Such puts get only the room that the other events leave in the request to the source.

A move that there was no room for was [fixed later](a-move-was-crowded-out.md).

**Still open.** A move that no copy shows, before a release that one does. The entries that can be read are then the same whether the key moved or was released. It is deleted, as it would have been when the lease ran out.

**Tests.** `etcddir` `TestAnOverrideKeepsAKeyThatLeftALeaseBeforeItsRelease`, `leaselogs` `TestPutsCrowdOutNoRelease`, and `acceptance` `TestAnOverrideAppliesTheReleasesOnASealedVolumeAndARebuildReplaysThem`.
That one also restores what two tests of the undone fix had covered. `TestAnOverrideKeepsAKeyThatLeftALeaseInAnEntryThatNoCopyShows` is an expected failure.
