# A gap hid the enabling of auth

**Found by** a model tester of [an earlier fix](an-override-applied-a-denied-revocation.md), by reading.

**How it showed.** The source has no user. Auth is set up in lost entries that no copy has. A member that has yet to apply those logs a revocation with no login, and it is denied. The override applied it, and ended a lock that was held.

**Cause.** A gap was taken to hide nothing if the source had never had a user. That was wrong too where the lost entries showed root being added, and the gap hid only the rest.

**Fix.** The missing entries are counted. It takes three to enable auth from nothing, so from three on, or from one if there is any sign of a user, only root's revocations count.

**Cost.** In a cluster with no auth, a release after a wider gap is not believed, so that lease comes back. Nothing in an entry says that auth was off, and to end a held lock is worse. The archive and the mirrors
usually meet, so it takes a store that was down, or a restore to before an earlier override.

**Test.** `etcddir` `TestAGapMayHideTheFirstEnablingOfAuth`, of which three cases failed before.
