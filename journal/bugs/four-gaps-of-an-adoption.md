# Four gaps of an adoption

**Found by** model readers of earlier fixes.

| how it showed | cause | fix |
| --- | --- | --- |
| An order was written after a rebuild of the ledger, or after its giver's revocation | Adoptions have a write path of their own | It makes the checks that other orders do, in the same transaction |
| The old cluster's password stayed in the ledger's log and free pages | The record held it in the clear | It is encrypted with a key from the fleet's authority |
| An operator's log named the key at which the clusters differ | It printed the whole cause | It points to `adopt status` |
| `list` said `Healthy` of a copy whose adoption was lost with the ledger | Only the operator that tried to resume it knew | Every operator asks, `list` says `Blocked`, and `explain` gives the command |

A model tester of upgrades also found that a record kept `rebuilt` and `doubted` after its adoption had ended, and operators of ddde32ba stop at those. A rebuild now raises the attempt's number instead, and marks a finished abort as one whose seats may vote. A third field, `logins`, stranded every adoption that was under way at a rollback, and now has a key of its own. `TestAnAdoptionThatHasEndedHasOnlyTheFieldsOfTheLastRelease` and `TestAnAdoptionsLoginsAreKeptWhereTheLastReleaseDoesNotRead` show both.

**Cost.** An operator of ddde32ba can't read an encrypted password. One that it stored itself is left as it is. After going back in the middle of an adoption, repeat `adopt start`.

**A mistake.** At first an attempt was handed the encrypted password, so no adoption with a password began. No fleet test gave one, and a model tester found it. `TestAdoptWithAPassword` now does.

**What remains.** The old cluster's TLS keys can stay in the ledger's files. They open nothing in the fleet. If they were encrypted, an operator of ddde32ba could not answer for a seat, and going back during a cutover would leave the old cluster with no quorum.

**Tests.** `TestATicketFromBeforeARebuildChangesNothing`, `TestAnOrderThatIsUnderWayEndsWithItsGiversRevocation`, `TestTheLedgerIsNotGivenThePassword`, `TestTheLogDoesNotSayWhatDiffers` and `TestACopyWhoseAdoptionWasLostIsListedAsBlocked`.
