# A fifth review of changed tests

A model that wrote none of the changes read each change to a test, checker or mutant since 1293a7e4. It left out those that [the fourth review](a-fourth-review-of-changed-tests.md) had judged for others. It ran nothing, so all of this is from reading.

## Verdicts

| Commit | Test | Verdict | Why |
|---|---|---|---|
| 9c722d22 | TestAWriteThatOnlyAnOldLeadersTailHasCanBeSalvaged | Stricter | Only the set-up repeats, until the write is in the tail. The kept copy must now be the leader's. |
| 159d8306 | `mirrored` | Stricter | Fewer tails are excused. But it asks the product's own `RulesOutTails`, so it can't catch a fault in that. |
| a9be0725 | `login`, and TestNoTokenOutlivesAnOverride | Stricter | A login has one try again. Both are as in fa634de9. |
| a9be0725 | TestARollRevivesNoToken | As strict | One token must be refused, where one of five had to be. Each member now gets five starts to inherit, so a rare failure to inherit still passes. |
| a9be0725 | TestAFollowerAppliesAWriteBeforeItsLeaderKnowsOfTheCommit | Stricter | The calls come before the leader's commit. Only an election excuses an error, and at most nine times. |
| b6de486d | TestWritersWaitForALeaderThatIsSlowToApply | Stricter | No rule is turned off, and the three bounds stand. The set-up now repeats writes, and may take ten minutes where each wait had one. |
| b6de486d | TestProposalsCountBeforeTheyAreSaved | Fair replacement | Saves end the count, where a timer did. It uses a real Raft node. |
| 08ffb8ef | The checker of deletions, and rule 18's mutant | Stricter | The order is judged again, and the mutant weakens one guard. The excuse for a swap has no limit of 1 s, as it had in fa634de9. The destruction is judged too. |
| be996a15 | TestAnOperatorThatIsCutOffGivesNoAccessAndTakesNoOrder | As strict | Only its address changed. |
| aeda9561 | TestADisputesLastWritesAreArchivedWithNoQuorum | As strict | Only the set-up's alarm repeats. |
| 312a382d | Three expected failures in `restate`'s `limits_test.go` | Stricter | They are plain tests now. What is left of one bug has its own expected failure. |
| 312a382d | `restate`'s tests of doubts, mirrors, sightings and silent machines | Fair replacement | Cases that opened with the store away, or on a mirror beside an unread voter, are gone or changed. Other cases now require the block. |
| 312a382d | TestAStoreThatWasAwayForARebuildIsMarkedOnlyByAClaim, TestNoOperatorMarksAStoreWhoseDiskWasMissingForARebuild | Fair replacement | They wait for the block and its cause. The checks of the mark stand. |
| 312a382d | `reviveOverADeletedNamesake` | Fair replacement | Its set-up needs an empty store now. The tests assert the same. |
| 312a382d | The tests of a lost fleet and of two rebuilds | As strict | Each shares its body with a new case. |
| 312a382d | The checker of rebuilds | Stricter | It has new breaches, and the store's word no longer excuses an opened override. |
| 312a382d | The blow that loses the list of machines | Fair replacement | The store is away in half of the runs, since that alone now blocks. |
| 312a382d | Rule 10's mutant of the bound on leases without the store | **Looser** | It is deleted, since no seed catches it. The guard is still in `leaseBound`, and no test was found that needs it. |
| 312a382d | Rule 16's mutants of keepers and of a survey's memory | **A little looser** | The weakenings are the same, but a blow made for them now catches both. No mutant names the blow that undoes a sighted seal. `sighted_test.go` still has that case. |
| 312a382d, b5b74c46 | Four recorded seeds, and five new mutants | Stricter | A seed only saves a search. It must still pass with no rule weakened. |
| 7bc520fb | TestARebuildOpensNoClusterThatLacksTheStoresLastEntry | Stricter | A doubted entry now blocks. The needless blocks that follow are a known issue. |
| c83b6226 | TestWhatAFormerOwnerStoredIsInDoubt | Fair replacement | The former owner stores before the claim, since a later upload is refused. A new test requires that refusal. |
| 67aba042 | The agent's stand-in for operators | As strict | It answers one more call. The rest is new tests. |
| b6d9de16, 5ecfe500 | The adopter's tests of dismissal | As strict | The segment size is set earlier. Two endless loops have a deadline. |
| 6299da06 | TestARevokedAdminCannotGoOnAsAClient | Fair replacement | It is a plain test of the command. It promises less than the expected failure asked: clients go only with `--with-clients`, and the command is refused without it. |
| 6299da06 | TestAMembersCertificateIsRevokedWithItsMachineAndATenantsNotWithItsAdmin | As strict | The key is checked on a list of its own, or it would hide the new cases. |
| a18f6199 | TestATenantCannotEndTheAlarmOfAShortMemberThatIsSilent | **Looser** | A plain test became an expected failure, since the fix was undone. That is on record. Its wait for the alarm to end by itself now shows nothing, since the tenant has ended it. |
| cb31dcf9 | TestTheConsoleAgreesWithTheCommands | Stricter | The product was fixed, and a second click was added. |
| 208b7fe7 | TestARepeatedOrderIsNotAcknowledgedUntilTwoPlacesHoldTheFirst | As strict | The set-up repeats, and a hang now fails. Every try must still be refused. |
| 62026084 | TestAnEndingShowsWhatLiesPastAGap | Fair replacement | Two checks went with `Uncounted`, and the admin's test has their case. TestAnAgentOfTheLastReleaseRestoresTheLatestOrNothing covers the fallback, but its stand-in would not notice if a revision were still sent. |
| 7e11f5c8 | TestAFollowerComparesTheStoreForALeaderThatIsTooNew | Stricter | It checks the record, where it checked one function. |
| ea4c6e89, d266bb61 | The agent's tests of outages | Stricter | Two expected failures are plain tests. A machine's death and an agent's are told apart. |
| d2964905 | TestVotersThatALaterGenerationOutranTakeNoWritesAfterARebuild | As strict | It waits for the archive. It matches the block's reason, but no longer its generation. |
| a280dc1f | The list of unmodelled calls | As strict | Two new calls are listed. A run that makes one still reports it. |
| 97c3992c | TestAbortAndAFileOfAdoptions | Stricter | It has one more refusal. |
| Others | `CommonSpan`, `checkRights`, `Attempt`, `streamsOf`, `createBehind`, `membersOf`, `vetAndSkip` | As strict | Only arguments or shared set-up changed. |

## New tests that can fail by chance

None was found that should fail on a quiet host. These can on a starved one.

- TestTimeToLiveIsAnsweredWhileLeasesRunOutOnASlowLeader. It must fail within a minute. Each writer waits for its grant, so slow grants may never build the backlog.
- TestATenantCannotEndTheAlarmOfAShortMemberThatIsSilent. It does not wait for `SIGSTOP` to take effect. If the member still answers, the bug does not show.
- TestARebuiltLedgerDoesNotClaimToListAllThatAnAdminFetched. Its rebuild has one try, just after the start, with a lease of 1 s.
- The three tests that use `writeWithoutStore`. They need the exact revision of the last put. A try that timed out can commit after its repeat, and the restore then names a later one.
- TestWritersWaitForALeaderThatIsSlowToApply. It goes on one write short of the bound. If the other large writes have timed out and are pausing, a late write rightly gets in.

## New tests that can show nothing

- TestTheLastWritesInALoneMirrorAreArchived skips itself if the mirror is not in force at the end. A product that wrongly released it would skip too.
- TestAnOverrideOfACopyLeavesTheOtherHistoryInTheStore uses `Sometimes`, and takes any failed restore for a pass. It would not notice a fix, or a broken restore.
- TestVotersThatALaterGenerationOutranTakeNoWritesAfterARebuild takes one failed put for proof. A time-out will do.
- TestARebuildOpensNoClusterThatLacksItsArchivedWrites passes over a record copy that it can't read.
- TestAGrantCanBeCheckedAgainAsItsCallEnds shows its bug only under the race detector, as it says.

## Known issues

All 47 tests that [the list](../../docs/reference/known-issues.md) names exist, and each uses `internal/lab/known`. Two use `Sometimes`: the test of an override above, and TestOnlyTheMonitorKeepsItsSlack.

## What followed

Three of the races were mended. The silent member's test waits until the process has stopped, and `writeWithoutStore` takes the revision that the cluster shows. The expected failure of `TimeToLive` depends on timing, so a run that misses it no longer fails. The rest stands as above.

The points about rebuilds were mended later.

- Rule 10's mutant is back. It also takes out the refusal of an override without the store, which had hidden it. With only that refusal out, 8,000 seeds of its blow pass. `TestABoundOnLeasesIsNotKnownWithoutTheStore` fails if the guard alone goes.
- Rule 16's two mutants are caught by their first blows again, at new seeds. The second is also kept on the newer blow.
- The test of outrun voters requires a majority's seals on disk, before it tries a put.
- The test of archived writes requires a record copy on each volume, before and after.
- The test of what an admin fetched repeats a call that fails, and judges the first answer.
