# A second `restore --all` did not wait for the first one's restores

**Found by** a model tester of the tools, by reading. A test of the command then showed it.

**How it showed.** With a restore on record and its cluster not yet open, the command exited 0 with "Restored 0 of 0", and listed the lost cluster as not restored.

**Cause.** A cluster counted as missing only until its restore was on record.

**Fix.** The command also waits for, and reports, each restore on record of a name under which the store has another cluster that was never deleted.

**Cost.** One reading of the record for each such name.

**Test.** `TestRestoringAllAgainWaitsForARestoreOnRecord`.
