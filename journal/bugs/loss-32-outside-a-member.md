# An entry that members pass over ended imports, overrides, restores and rescues (loss-32)

**Found by** a model tester of the tenants' fixes. It ended a stock etcd with a role name of 40,000 letters, and another with a transaction that keeps a value which it has
deleted. `import` of either directory exited 1. `rescue` exited 0, and etcd died on its result.

**Cause.** Only a running member asked whether an entry would end etcd. The process that applies a log outside a member, for imports, overrides and restores, did not.
A rescue kept the log as it was. The first fix said that `import` was the way out, and nobody had run that.

**Fix.** The rule moved to `node/fatal`, and both ask it. A rescue whose log has such an entry still to apply applies the log itself, as it does under an alarm.

**Test.** `TestAnEntryThatEndsEtcdChangesNothingInADirectoryForStockEtcd`. On a fleet that an earlier build had let log such a name, `restore` failed before the fix and worked after it. Overrides share that code, and were not run with one.
