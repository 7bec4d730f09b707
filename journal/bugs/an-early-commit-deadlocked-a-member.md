# An early commit deadlocked a member

**Found by** a model tester of the clients, with no fault: writers, and watchers that ask for progress, as kube-apiserver does.

**How it showed.** A member applied and answered nothing more, not even `Status`, and went on voting.

**Cause.** To keep the quota, `commitOften` commits each time that 1/32 of it has been logged. It called the store's `Commit`, which takes the store's lock for writing. Stock etcd takes that only on the applier. From another goroutine it
closes a cycle: the applier holds that lock for reading and wants the watchers' lock, a progress notice holds the watchers' lock and wants to read the revision, and Go lets no reader pass a waiting writer.

**Fix.** It commits the backend, which takes no lock of the store. No other code of ours takes that lock once the server runs.

The store's lock had also kept the commit apart from a snapshot's install, which closes the old backend, and etcd exits on a commit of a closed one. So the backend now ignores that. `watchRoom` had the same race, unseen.

**Test.** `member` `TestEarlyCommitsAndProgressRequestsDoNotDeadlock`, which failed 3 of 3 times before, and `sums` `TestACommitOfAClosedBackendDoesNothing`.
