# A restored site let a revoked client in

**Found by** a model tester of the operator's tools.

**How it showed.** `revoke --certificate` exited 0. The site was lost and restored with `--authority`, and that client read and wrote.

| cause | fix | test |
| --- | --- | --- |
| The store was away during `revoke`, which dropped that error | The client is refused all the same, but the command exits 3 until the store has it too | `admin` `TestRevokeSaysIfTheStoreHasNotSavedAClientsKey` |
| The fleet had gone back to release ddde32ba, which lists nothing, and `revoked.txt` still said that the list was whole | An operator's floor in the store says whether it keeps the list. One that does not, and is newer than that file, voids it | `backup` `TestAFleetThatWentBackToTheLastReleaseListsNoRevokedClients` |

**Cost.** `--authority` also asks for a person's word if the site was lost in mid-upgrade.
