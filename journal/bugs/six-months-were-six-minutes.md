# Six months were six minutes

**Found by** a model tester of the operator's tools.

**How it showed.** `retention: 6M` was accepted as six minutes, so older backups were deleted.

**Cause.** The fleet file's times were lower-cased before they were parsed.

**Fix.** A capital M is refused, with the spellings to use. `lease`, `every` and `compaction` still take it for minutes, since the release did and such files must go on working.
Flags and the Kubernetes objects always refused it.

**Test.** `fleetfile` `TestMonthsAreNotTakenForMinutes`.
