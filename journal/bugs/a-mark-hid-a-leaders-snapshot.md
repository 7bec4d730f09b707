# A member's own mark hid a leader's snapshot

**Found by** a model tester who read the log's reader. It was never seen on real processes.

**How it showed.** In a log written with etcd's own writer, a member's mark between a leader's snapshot and its commit made a sound log read as `the log jumps`.
A mark just after it made the reader pass over the database that had arrived.

**Cause.** The reader kept one snapshot on offer, and took the last record for the newest. etcd boots from the highest that is committed.

**Fix.** It keeps all that are on offer, and never goes back to an earlier one.

**Test.** `TestAMembersOwnMarkDoesNotHideALeadersSnapshot`.
