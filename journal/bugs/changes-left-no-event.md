# Changes left no event

**Found by** a model tester of roles and orders.

**How it showed.** `events` had nothing for `store claim`, `machines remove` or `backup`. Maintenance had been mended already.

**Cause.** An event was written only with a change to a record or the settings, and only if the handler had said what it was doing.

**Fix.** An order that does not say so now fails. A change outside the records is listed by `ListChange` once it is made, under a key of its own, so that a provisioner's backups can't push its other changes out. That is a second write: if the ledger does not take it, only the log has the change. `erase`, and the source of a `restore --as`, were missed at first, and are listed now.

**Test.** `admin` `TestABackupIsListedWithWhoAskedForIt`, `cli` `TestEventsNameTheSourceOfACopyAndAnErasure`, and `hosts` `TestARemovalIsListedAmongTheEvents`.
