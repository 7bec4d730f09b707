# Users and roles grew past the quota

**Found by** a model tester of unusual requests, by reading. Another showed it.

**How it showed.** 300 roles with long names made a database of 29 MB under a quota of 4 MiB, and none was refused.

**Cause.** etcd charges only puts and leases.

**Fix.** A member whose database is over the quota refuses new users, roles and grants before they are logged. Deletions, revocations and changes of password go on, since they are how access is ended.

**Test.** `member` `TestRolesDoNotGrowPastTheQuota`.
