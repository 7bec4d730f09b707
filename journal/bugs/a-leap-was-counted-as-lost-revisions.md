# The leap between eras was counted as lost revisions

**Found by** a model tester of the operator's tools.

**How it showed.** A restore that undid another, after one write, went on record as losing "at least 1000000001 revisions".

**Cause.** The target was subtracted from the highest revision of any era. `plan` compared a survivor with a backup of an earlier era in the same way.

**Fix.** A restore counts only the revisions since the last leap, as an override already did. That is a lower bound: it leaves out any that an earlier override kept
after the target. `plan` gives no figure across a leap.

**Tests.** `TestARestoreDoesNotCountAnEarlierLeapAsLoss` and `TestAPlanDoesNotCountALeapAgainstTheBackup`. The tester's script now shows 1.
