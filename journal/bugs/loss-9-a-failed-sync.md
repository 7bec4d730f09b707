# loss-9: a failed sync left a hole in a log

**Found by** a model tester of grey failures.

**How it showed.** Two members' disks refused a write for a moment. They were restarted, and all seemed well. Once the page cache was gone both logs had a hole,
and the cluster was blocked.

**Cause.** Linux reports a failed sync once and then treats the pages as clean. The sync before a restart therefore succeeded without writing them.

**Fix.** Each start [writes the end of the log and the database's meta pages again](../decisions/each-copy-proves-itself.md#a-failed-sync), and then syncs.

**Test.** `TestAFlushWritesWhatAFailedSyncLeftInTheCache`.
