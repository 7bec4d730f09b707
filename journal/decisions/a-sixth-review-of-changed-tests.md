# A sixth review of changed tests

A model that wrote none of the changes read each change to a test, checker or mutant since 0fae1978, and those of 0f6022b8. It also ran the new tests, on cores that they had to share.

## Verdicts

| Commit | Test | Verdict | Why |
|---|---|---|---|
| 0f6022b8 | TestTimeToLiveIsAnsweredWhileLeasesRunOutOnASlowLeader | **Looser**, since restored | A run that missed the bug passed. Since b5847f4c it must show again, with all grants made at once. |
| 0f6022b8 | The silent member's test, and `writeWithoutStore` | As strict | One waits for the stop. The other may only ask for a later revision. |
| 1cd49d2e | TestAnEndedTokenStaysEndedWhenEveryMemberRestarts | Stricter, and **looser** | No member sees the token end, and both must refuse it. But nothing required any more that a live token is still taken after a restart. TestALiveTokenIsTakenAfterEveryMemberRestarts does now. |
| 1cd49d2e | TestATokenThatNobodyUsesEnds, and the tests of inherited and noted logins | Fair replacement | A token with no known use is now refused. That is the fix's cost, and both sides of each limit are checked. |
| 1cd49d2e | TestAMemberThatMissedALoginIsToldLater | Stricter | It needs the use itself. |
| 1cd49d2e | TestANewMemberRevivesNoTokenThatAnotherKnowsToHaveEnded | Fair replacement | The refusal stands. The token's date now explains it, so it no longer shows that the elder was asked. |
| bb544a9c | The tests of a claim | Stricter | An expected failure is a plain test. Each old assertion has a new place. |
| 9052b45b | The test of a restore after a copy's override | Stricter | Three refusals and two restores must come, where any failure passed. |
| b851145b | TestTheLastWritesInALoneMirrorAreArchived | Stricter | It can't skip. Only its set-up repeats. |
| 1e07cd28 | The tests of outrun voters and of archived writes | Stricter | They need seals and record copies on disk. |
| 1e07cd28 | TestARebuiltLedgerDoesNotClaimToListAllThatAnAdminFetched, `rebuildTwice` | As strict | Only a failed call repeats. The bound on generations is the same. |
| 1e07cd28, 22f1de1f | The mutants of rules 10 and 16, and the new blow | Stricter | None is gone, and four are new or back. Rule 10's has two edits, so a plain test holds its guard alone. |
| 2617246b | TestTheStoreIsAmongARebuiltLedgersFirstPlaces | Stricter | It reads the first places ever written, and has a slow store too. |
| 1d49f6e0 | TestAnAdminCannotRebuildWhereNobodyHasHeardOfTheirRevocation | Stricter | It excuses only a store that missed the revocation too. |
| 8afe26a2, b8920f94 | TestImportSeedsANewClusterAndSealsTheOldOne | Fair replacement | Both refusals are checked. That of a quota under the data's size is no longer checked through the command. |
| 3a406ecf, 8ecc708b, 17359a40 | The tests of pending bytes, renewed certificates and labels | Stricter | The old expected failures must pass. Narrower ones are left of two. |
| 67a3a95f | TestTheLastReleasesDeletionKeepsTheWritesAfterItsBackup | Stricter | The store fails between the calls. |
| Others | `NewReplay`, `extend`, `renewBy`, `relayToStock`, the unmodelled calls, a restored record's generation | As strict | Only arguments or set-up changed. |

## Races

- TestTheStoreIsAmongARebuiltLedgersFirstPlaces failed once when starved. A rebuild now asks the store who is revoked, and that handshake timed out. A repeat of the rebuild was [found looser](../bugs/a-rebuilt-ledgers-first-places-lacked-the-store.md), so the test now connects first.
- TestWritesLeaveTheMemoryOfAMemberThatSendsACopy needs its writes to end within one copy. Measured, the symptom goes after about 135 s, and starved runs took up to 80 s. It now has three rounds.
- The ledger's tests of rebuilds wait a minute for replicas to settle or rejoin. With the race detector and 16 beds on two cores that ran out in one run of four, and with 32 beds in all four. Older tests failed with the new ones, and operators took the ledger over by turns. This is not mended.
- TestAFollowerKeepsUpWithThousandsOfRenewalsOnOneStream times out now and then with the race detector and under a core. It did so at 0fae1978 too, in one run of four, as it does now. A renewal has etcd's 7 s, and the first hundred took 7 to 13 s while their connections were opened. One time-out came long after that. This is not mended.

## New tests that can show nothing

- TestAListedRevisionIsRestoredByAMachineThatCan passes with no new agent if a routine snapshot comes before its write.
- TestAnAgentsPauseIsNoBreakInItsMembersService may judge a report from before the agent has heard its member again.
- TestAFollowerKnowsOfALeaseThatItsSlowLeaderHasYetToApply needs its call to land within a burst, and does not check that it did.
- TestEachRevisionThatARestoreGaveUpCanBeRestored and TestAClaimStopsAClusterWhoseAgentsItCannotReach use `Sometimes`, so they would not notice a fix.
