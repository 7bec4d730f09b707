# Members of an earlier cluster counted after a restore by etcd 3.4

**Found by** a model tester of the standalone tools.

**How it showed.** All three intact members were blocked, as 3 of 6 voters.

**Cause.** etcd 3.4 records no configuration in the log's snapshot record or the database, so the voters came from the member
list, which a restore does not clear.

**Fix.** They are read from the `.snap` file, as etcd does.

**Test.** `TestTheVotersAfterARestoreByEtcd34AreThoseOfItsSnapFile`.

**Tried and left.** An earlier fix was tested with a stale member added to a 3.5 directory, which has a configuration.
