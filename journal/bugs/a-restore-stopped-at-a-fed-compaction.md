# A restore stopped at a fed compaction

**Found by** a model tester of the clients.

**How it showed.** During an adoption the tenant compacted, and then deleted a user and enabled auth, with no put in between. `restore --latest` exited 0, and gave a cluster with auth off and that user back.

**Cause.** Past its last revision, a restore leaves compactions out. It did so before it had noted the entry's mark. Each fed entry names the one before it, so all later ones were out of order, and were passed over in silence. A revocation that was left out did the same.

**Fix.** The mark is taken first, and only then is an entry left out.

**Test.** `etcddir` `TestARestoreOfTheLatestGoesOnPastAFedCompaction` failed without the fix. The tester's script now passes.
