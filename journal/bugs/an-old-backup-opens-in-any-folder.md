# An old backup opens in any folder

This bug is open. `backup` `TestAnEarlierReleasesBackupInAnotherFolderIsNotOpened` is its expected failure.

**Found by** the model that [took the backup key from the agents](../decisions/operators-keep-the-backup-key.md).

**How it shows.** An agent copies a backup that release 9e8158b encrypted for another cluster into its own cluster's folder. An operator then gives it that object's key.

**Cause.** That release wrote no cluster's name into the header, so only an object's place says whose it is, and every machine can write to every place.

These options were weighed, and none was built:

| option | why not |
| --- | --- |
| Look for the same header in other folders | The agent can delete the original |
| Go by the object's time | A directory lets its writer set that, and moving a store changes it |
| Look inside | A segment's entries name no cluster |
| Open none of them | That release's backups must still restore |
| List their headers in the ledger at the upgrade | It reads every object of the store, and comes too late for a fleet that ran ddde32ba. A lost site has no ledger |

No check of the store can mend it. After an agent has moved such a segment and made its key fit, the store is byte for byte one that its own cluster could have written. The operator must open the one, so it opens the other. Only a list from before the move tells them apart, which is the last option.

Each machine of that release had the whole key, so only machines that joined later gain anything. It ends when those backups expire.
