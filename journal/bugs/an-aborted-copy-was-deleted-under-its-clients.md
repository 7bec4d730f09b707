# An aborted copy was deleted under its clients

**Found by** a model tester of adoption.

**How it showed.** One member restarted after an abort, and the copy was gone in seconds, not after 10 minutes.

**Cause.** Each member kept its last call in memory, and one that did not answer counted as idle.

**Fix.** Once the copy may have had a client, a member that is silent, replaced or restarted counts as in use for 10 minutes. A new attempt assumes that it has had one.

**Option that lost.** To count every young process as in use. A copy that nobody used would then stay for 10 minutes too. The price is that the very first call is missed if its member dies within a second of it.

**Test.** `adoption` `TestAMemberThatMayHaveForgottenACallCountsAsInUse`.
