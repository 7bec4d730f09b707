# A plan counted a leap as lost revisions, after a rebuild of the ledger

**Found by** a model tester of the operator's tools. The ledger was lost while a restore opened. `plan` then said that the backup loses 1,000,000,000 revisions more than the survivor.

**Cause.** It knew a leap by the record's least revision lying between the two. A rebuild puts that above both.

**Fix.** A backup below that revision also counts as from before an override if it is a whole leap behind the survivor. Only the words change.

**Test.** `cli` `TestAPlanCountsNoLeapAfterARebuildOfTheLedger`.
