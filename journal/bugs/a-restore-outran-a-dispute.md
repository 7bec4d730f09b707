# A restore outran a dispute

**Found by** CI.

**How it showed.** `TestARestoreOfADisputedClusterSaysThatItMayNotBeUndone` sometimes got no warning. The operators' logs had no line about the dispute at all.

**Cause.** `list` says `Disputed` as soon as an agent reports the alarm. The restore closed the generation before any pass had put that on record, so it was carried out as if the copies agreed. A snapshot of one of them was then offered.

The first guess was that the archive now has a dispute's last writes, so that no warning was due. But the warning does not depend on that.

**Fix.** The restore's own look at the members finds the alarm, and its order records the dispute.

**Tests.** That one, and `plan` `TestALookNamesADisputeThatIsNotYetOnRecord`.
