# A restore outran a dispute

**Found by** CI.

**How it showed.** `TestARestoreOfADisputedClusterSaysThatItMayNotBeUndone` sometimes got no warning. The operators' logs had no line about the dispute at all.

**Cause.** `list` says `Disputed` as soon as an agent reports the alarm. The restore closed the generation before any pass had put that on record, so it was carried out as if the copies agreed. A snapshot of one of them was then offered.

The first guess was that the archive now has a dispute's last writes, so that no warning was due. But the warning does not depend on that.

**Fix.** The restore's own look at the members finds the alarm, and its order records the dispute.

**A second half,** which a model found by reading. The store was still told of the dispute from the cached record, so the restore itself could begin from a snapshot that no other copy had vouched for. It is now told from a fresh look, which costs each restore one more. A restore in place begins again if the dispute arises while it replays.

**Tests.** That one, `cli` `TestARestoreHeedsADisputeThatIsNotYetOnRecord`, and `plan` `TestALookNamesADisputeThatIsNotYetOnRecord`.
