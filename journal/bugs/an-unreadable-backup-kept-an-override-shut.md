# An unreadable backup kept an override shut

**Found by** a model tester of new fixes. [The fix for an override and the archive](an-override-ignored-the-mirrors-and-the-archive.md) had caused it.

**How it showed.** Every volume was destroyed, the mirrors lived, and the store refused one object: the newest backup's record. `plan` offered the backup before it, and the override was accepted. The cluster then stayed shut.

**Cause.** The opening waited for a listing of the archive that succeeded. That seemed free, since an override needs the store anyway. But a listing also fails for one bad record in a store that works.

**Fix.** A record that can't be read in two listings in a row is taken as the store's answer. One failure is not, so that a passing error gives up no write. A store that is down still holds the opening.

**Cost.** Such an override opens 15 s later.

**Test.** `operator` `TestARecordThatStaysUnreadableIsTheStoresAnswer`.
