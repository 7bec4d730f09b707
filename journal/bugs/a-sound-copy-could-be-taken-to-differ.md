# A sound copy could be taken to differ

**Found by** a model tester, by reading [the routine check of a copy](routine-backups-of-a-copy-that-differed.md). It was not seen on a fleet.

| how it would show | cause | fix |
| --- | --- | --- |
| A sound adoption is given up, or its `backup` exits 3 | The copy notes an entry before it applies it, so one answer can have that entry's index and the revision before | A difference counts only the second time. Each answer follows a round of the copy's own, so the earlier one's entry has been applied by then |
| The same, with a balancer's URL among the old cluster's | A barrier and the statuses after it were taken for one member's. One that lags would give an index or a revision from the past | Each must name the member that answered first, or the step fails and is tried again. That covers the fence too |

**Tests.** `adopter` `TestACopyThatIsApplyingItsLastEntryDoesNotDiffer` and `TestTwoOldMembersAtOneURLAreNotTakenForOne`, which both failed first.

**Cost.** A true difference is reported 0.2 s later. A step that meets a balancer of single calls is repeated until it meets a member's own URL.
