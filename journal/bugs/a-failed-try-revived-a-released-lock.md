# A failed try for a lock made an override revive it

**Found by** a model tester of [the fix for keys that had moved](an-override-deleted-a-key-that-had-moved.md).

**How it showed.** In writes that an override gave up, a contender failed to take a lock, and the holder then revoked its lease of 900 s. The override brought the lock back.
That took a try written as `If(create_revision > 0) Else(put)` or `If(create_revision < 1) Then(put)`, or a put that named a missing lease.
The other way round, it deleted a key that had been deleted and made again by `If(create_revision == 0)` before its old lease was revoked.

**Cause.** Only `== 0` in the success branch was known to need an absent key. And such a put was taken never to have run, though a deletion may have come first.

**Fix** (`etcddir/leaselog.go`, `replaced.go`). Each branch is judged by what its comparisons may come to while the key exists. A put that needs it absent counts after a deletion that covers the key, or after a gap, which may hide one.
A put counts under no lease that neither the source nor a lost grant has.

**Cost.** The log does not say whether a put or a deletion ran or was permitted, so in doubt the key stays until its lease runs out. That revives a lock that was tried for by its value, or after a gap,
and one that its holder deleted and another took and gave back, all before the first lease was revoked. Deletions and creations get only the room that other puts leave in the request to the source.

**Still open.** After a gap no search can tell: the missing entry may have deleted the key, so that the try made it anew, or not. To delete the key in doubt trades this fault for a lost key.
With no gap, a try by value could be judged only from the values of every put before it. The search has no room for those, and with auth on it can't know which were permitted.
`TestAnOverrideRevivesNoReleasedLockThatATryMayHaveReplaced` is the expected failure of both.

**Tests.** `etcddir` `TestAFailedTryForALockDoesNotReviveIt` and `TestAnOverrideKeepsAKeyThatWasMadeAgainBeforeItsOldLeaseWasReleased`.
`TestAnOverrideKeepsAKeyThatLeftALeaseBeforeItsRelease` moved keys to a lease that it never granted, and now grants it.
