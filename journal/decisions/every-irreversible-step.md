# Every irreversible step

**Asked by** the owner: before beginning empty, or deleting or overwriting a copy, read it afresh, and show that what stays holds all of it that may have been acknowledged. This is a reading of every
call that removes data.

| step | check | |
| --- | --- | --- |
| Delete a retired volume | `plan.dispensable`: the cluster is whole and verified, and the volume is read and compared. One that can't be read is kept | **Fixed.** One that the record called fresh was deleted unread, and an old record can be wrong about its having voted |
| Delete an unused volume early | `plan.freeUnused`: its agent has just seen it blank | |
| Delete at an override | None is deleted: `plan.keepRetired`. Fresh ones are not set aside, and are read later, as above | |
| Delete `member.before-ID` | `etcddir.RemoveSuperseded` | **Fixed.** Age was enough. It is now read, and stays if it has [entries past its damage](../bugs/salvage-past-a-damaged-entry.md) or can't be read |
| Begin empty | `plan.begin`: a volume shows that nothing opened, or too few are missing for that. `etcddir.Target.material` refuses a volume with data | |
| Rewrite a volume | `etcddir.Rewrite` reads it under its lock, and sets aside what it does not use in full | |
| Rejoin with old data | `etcddir.Target.accepts`: all that it committed is in the source's log | |
| Install a snapshot | `member.admitSnapshot` compares the two databases first | |
| Drop an old mirror | `plan.dropOldMirrors`: the cluster is whole and verified, and the mirror is not kept. An override keeps any that it did not read, or that has more | It is not read again. Rule 4 shows that the history holds it |
| Trim a mirror | Every other member's floor has the entry | |
| Prune backups and the archive | Only after a newer snapshot was proved and stored, by a member that still serves | By retention, they are history that is meant to go |
| Delete an imported snapshot | Only after a backup of the cluster's own | |
| Replace a ledger replica's data | The old is moved aside, and the one before that goes. On Kubernetes a claim goes only while a majority works | The claim is not read, since its node is lost |
| `delete --destroy-data`, `erase` | A person's word | |

The checks are not in one function. Each kind of copy has one, in the part that can read it, and a tenant's volumes pass `dispensable`.

**Fresh volumes.** `dispensable` no longer takes the record's word. The cost is that such a volume is attached to a machine before it is deleted, and is kept if it can't be read there.

**Tests.** `plan` `TestARetiredVolumeThatTheRecordCallsFreshIsReadBeforeItIsDeleted` and `etcddir` `TestDataThatWasSetAsideStaysWhileItHasRemnants`.

## A second reading

A model that wrote none of these checks read each against the code, and found three that took something on trust.

| step | what it trusted | fix | test |
| --- | --- | --- | --- |
| Delete a retired or unused volume | A volume with a missing or damaged manifest was not its own, and with none it even passed for blank. Its database may be sound, and went unread | The agent calls it damaged, and reads it all the same. It is compared, and kept if it differs. That is no dispute, since no override can take it | `TestARetiredVolumeThatLostItsManifestIsComparedBeforeItIsDeleted`, `TestAVolumeThatLostItsManifestIsNotBlankAndGivesItsRows` |
| Delete at an override | A volume that the record called fresh was read later, but nothing compares a copy from before an override, so it always passed | It is kept if its log committed an entry that the override's source lacks | `TestAVolumeThatAnOverrideTookForFreshIsKeptIfItCommittedMore` |
| A keeper deletes a mirror that the record lacks | Any ledger. An old copy lacks the newest mirrors, and only a release waited for its confirmation | Only a confirmed ledger says so. After a start of all operators, room is freed up to 30 s later | `TestALedgerThatMayBeAnOldCopyHasNoMirrorDeleted` |

Two more were [fixed later](../bugs/an-old-log-went-unread.md). So was [a volume whose database is missing or can't be opened](../bugs/a-log-went-unread-for-want-of-its-database.md). One that has another volume's manifest is [now kept](../bugs/a-volume-with-anothers-data-was-deleted.md).
