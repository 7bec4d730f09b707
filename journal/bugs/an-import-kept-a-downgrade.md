# An import kept a pending downgrade

**Found by** a model tester of the standalone tools.

**How it showed.** After `etcdctl downgrade enable`, the imported cluster stayed at the older cluster and storage version. `Downgrade` gets `PermissionDenied`, so nobody could cancel it.

**Cause.** The downgrade is a row of the database, and etcd ends it only when every member runs the older version.

**Fix.** A leader that finds one cancels it through the log, and etcd then raises the version. Dropping the row at import would have missed clusters that are imported already.
`rescue` keeps it, since stock etcd runs on its result and can finish or cancel it.

**Test.** `member` `TestAnImportedDowngradeIsCancelled`. An import of stock etcd's directory, on its way from 3.7 to 3.6, ended with three members at 3.7.
