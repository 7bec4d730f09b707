# An old machine denied a listed revision

**Found by** a model tester of the operator's tools.

**How it showed.** The operators were new, and the machines ran ddde32ba. After a restore in place, two writes and a backup, `restore` said that the store lacked a revision that `backups` listed.

**Cause.** That release's agent passes over the base that a history began from, once the history has a snapshot. Any machine could be chosen, and its refusal was final.

**Fix.** If such an agent refuses a moment that needs that base, another machine is asked, up to ten in all. If none can, the refusal says to upgrade the machines.

**Not chosen.** To ask only new machines from the start. That would question each machine before every restore, and the old ones can do most.

**Test.** `acceptance` `TestAListedRevisionIsRestoredByAMachineThatCan`, and the tester's script.
