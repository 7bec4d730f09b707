# `--no-backup` waited for the store

**Found by** a model tester, from the code.

**How it showed.** A `delete` was interrupted after its last backup. Within two minutes, `delete --no-backup` made a deletion that waited to store its last writes.

**Cause.** The command sent that flag only for a deletion that already waited, since ddde32ba refuses the field. The operator took the order for that release's, which follows its backup.

**Fix.** The command always sends it, and repeats the order without it if an operator can't read it.

**Tests.** `cli` `TestNoBackupOwesNothingThoughAnInterruptedDeletionTookOne`.
