# A removed member was started again

**Found by** a model auditor of the tests, who read why `TestAZoneThatReturns…` now and then counted one start too many. A failed run's logs confirmed it.

**Cause.** The agent took a member for removed only if the last line of its log said so. Any of etcd's goroutines could write a later line. The member was then booted again, read its whole database, and ended in the same way.

**Fix.** A removed member exits with status 4, and the agent goes by that.

**What remains.** An agent can't read the status of a process that an earlier agent started. Such a member is started once more.

**Test.** `agent` `TestAMemberThatHasLearntOfItsRemovalIsNotStartedAgain`.
