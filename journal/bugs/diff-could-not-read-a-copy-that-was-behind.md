# `diff` could not read a copy that was behind

**Found by** a model that fixed [a dispute after a recovery](copies-that-a-recovery-left-joining.md), as a limit of that fix.

**How it showed.** The only right copy was further behind than the others' logs reach. `diff` said that it "is not barred", showed no differing key and offered only
the wrong copies, though `keep --accept-data-loss` would take the right one. A voter and a joiner were alike in this.

**Cause.** A member shows its keys past its gate only once it has applied the alarm. This one never can, since it takes no snapshot from under the alarm.

**Fix.** When a member refuses, `diff` asks an operator, which reads the record and tells the member that its generation is in dispute. `diff` says which copies are behind.

**Not chosen.** To take the admin's word would open every cluster's keys past its gate and its fence. A field in the operator's look would be refused by members that have yet to be upgraded.

**Tests.** The case `behind` of `TestTheLastRightCopyIsNeitherDeletedNorOverwritten`, and `TestAMemberWithNoAlarmShowsItsKeysOnlyOnAnOperatorsWord`.

**Cost.** Two new calls, and `diff` takes a look at the cluster first. The keys of the writes that such a copy missed are listed among those that differ.
