# A rescue sealed an etcd that had started in its `--out`

**Found by** a model tester of the standalone tools.

**How it showed.** The rescue exited 0. That etcd served none of the rescued keys, and lost its later writes at its next start.

**Cause.** `--out` was checked before the long read, and sealed after it by an exchange that takes any directory. An empty old
directory, which has no database to lock, had the same flaw.

**Fix.** `--out` is locked, checked again, and sealed by a rename that the kernel refuses if `member` is a directory. An empty old
directory is read again once sealed, and unsealed if etcd has begun there.

**Test.** `TestAnEtcdThatStartsInAnEmptyDirectoryMeanwhileIsLeftAlone`.
