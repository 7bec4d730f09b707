# A lost site undoes a waiting deletion

This bug is open, and has no test yet. Release ddde32ba has it too.

**Found by** a model tester of new fixes.

**How it shows.** `delete` exits 0 while one volume is out of reach, and the deletion waits for it. The site is lost, and `restore --all` brings the cluster back.

**Cause.** The store hears of a deletion only when the record goes, and `tellSpecs` passes over one that is being deleted.

**To try.** `Account` already heeds a stored spec that says so. It must be written only after the cluster's last writes are stored.
