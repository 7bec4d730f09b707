# Three small untruths of the tools

**Found by** testers of the operator's tools.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `list` and `status` showed a cluster that was being deleted as `Recovering`, so it counted as down | The state came from the phase, and a deletion closes the generation | The state `Deleting`. One that is blocked still shows that | `TestAClusterThatIsBeingDeletedIsNotCountedAsDown` |
| For wiped volumes, `plan` said that waiting keeps every write | A block's missing volumes include those that were read and don't count | `plan` waits only for those that have not been found wiped, damaged or the like | `TestAPlanDoesNotWaitForVolumesThatAreWiped` |
| On a local fleet, `machines` and `token` blamed another release | Only the hosts' driver has those calls | They say that no machines join such a fleet, and exit 2 | `TestTheCommandsOfHostsSayThatAFleetIsOfAnotherKind` |

`TestAPlanAfterAnOverridePromisesNoMoreThanThatKept` and `TestAPlanComparesTheSurvivorWithTheBackup` waited for unusable volumes in their scenes. Those are now out of reach, and both assert the same.

**The fix had a bug,** which a model tester of it found: `plan` said that waiting could not help, though the keeper of a wiped volume's mirror was only off. Such a volume is now awaited. `TestAPlanWaitsForTheMirrorOfAWipedVolume` shows it.
