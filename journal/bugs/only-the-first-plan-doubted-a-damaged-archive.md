# Only the first plan said that a damaged archive hid leases

**Found by** a model tester of the latest changes to the backup store, on real processes.

**How it showed.** A bit was flipped in the segment that had a lock, and every volume was lost. The first `plan` said that the tenant may have more leases. Each later one said that it had none.

**Cause.** The first reading marks the segment as damaged, and listings then leave it out. The search for leases read what was left, and checked for no gap.
The test of [the earlier fix](a-plan-took-unread-leases-for-none.md) was content with one plan.

**Fix.** The listing says whether the segments join, and reach as far as any damaged one. If not, the search reads them and reports that it is incomplete.

**Cost.** The doubt is also shown where a volume's or a mirror's log fills the gap.

**Tests.** `backup` `TestADamagedOrMissingSegmentLeavesTheArchiveNotWhole`, and `acceptance` `TestEveryPlanSaysWhatAGapInTheArchiveHides`.
