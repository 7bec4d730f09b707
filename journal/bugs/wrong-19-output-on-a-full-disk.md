# Commands exited 0 with nothing written

**Found by** a model tester of backups and overrides.

**How it showed.** `plan --blocked`, `report`, `overrides` and `env` exited 0 with their output on a full disk.

**Cause.** Text output dropped write errors.

**Fix.** One writer under every command keeps the first error, and the command then exits 1.

**Test.** `TestOutputThatCannotBeWrittenFailsTheCommand`.
