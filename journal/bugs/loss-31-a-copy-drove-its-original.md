# Commands on a copy of a fleet drove the original

**Found by** a model tester of the commands.

**How it showed.** `up` on a copy said healthy with no process of its own, and `delete` there destroyed the original's cluster.

**Cause.** A copy has the same addresses and credentials, and whoever answered was taken for the directory's own fleet.

**Fix.** Every command on a local fleet exits 3 if the directory's host lock is free while its host address answers. `up` also
checks the directory that the host names, for two that start at once.

**Test.** `TestACopyOfAFleetDoesNotDriveTheOriginal`.

**Tried and left.** Fixing only `up` would have left `delete --dir COPY`, which needs no `up`.
