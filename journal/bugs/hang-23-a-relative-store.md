# `import` failed with a relative backup store

**Found by** a model tester of backups and overrides.

**How it showed.** With `file://./backups`, the snapshot went to a second store, and the cluster never opened.

**Cause.** The operators and the command each took the path from their own working directory.

**Fix.** The operator gives the command an absolute location. Fleets that have such a URL keep working.

**Test.** `TestADeletedClusterComesBackWithItsSpecAndItsLastLeases`, `TestARelativeStoreIsMadeAbsoluteForOtherProcesses`.
