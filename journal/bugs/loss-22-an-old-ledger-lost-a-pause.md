# loss-22: an old ledger lost a pause unnoticed

**Found by** the docs' own limits. A model tester of the control plane reproduced it.

**How it showed.** The ledger was put back from a copy that predated a pause. It ran on, and forced the paused cluster through a recovery.

**Cause.** Only a volume could show a ledger to be old, and a pause or a spec leaves no mark on one.

**Fix.** Machines hold [a floor for the ledger](../decisions/the-ledgers-floor.md), which covers every write. [Orders now wait for it](the-window-in-the-ledgers-floor.md).
The same row's backups have [their own entry](loss-22-backups-skipped-or-held.md).

**Tests.** `TestAnOldCopyStopsWithNoVolumeToShowIt` and `TestAnOldCopyThatOnlyTheMachinesFloorsShowIsStopped`.
