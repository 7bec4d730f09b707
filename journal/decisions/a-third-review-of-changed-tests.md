# A third review of changed tests

A model that wrote none of the changes from fa634de9 to 180f6ada read them, and ran none of their tests.

| Test | Change | Verdict |
|---|---|---|
| `test/open` and its CI stage | They are gone, and a planner's test shows the lost way back to 9e8158b. | Stricter, since a miss now fails. Narrower, since no old program runs. |
| Seeded checker, "no other cluster's data is destroyed" | It judges the destruction, not the order, and has no excuse. | Stricter on data. A wrong order that the machine refuses now passes. |
| Rule 18's mutant of a deletion's owner | It weakens the machine's check too. | Looser: it no longer shows that the planner's part is needed alone. That takes a check of the order. |
| Seeded `doomed`, overrides, new mutants and three new seeds | Checks come sooner, or are added. | Stricter. A seed only names a run that catches its mutant. |
| TestAFollowerAppliesAWriteBeforeItsLeaderKnowsOfTheCommit | It asked for the reply, which now waits for another voter. | A fair replacement, of slower behaviour. Its lease calls no longer come before the leader's commit, so that part is looser. Make them once the follower has applied the grant. |
| The member harness's `login` | It repeats after `Unavailable`, for two minutes. | Looser for every caller but one. Repeat only after a start. |
| TestWritersWaitForALeaderThatIsSlowToApply | Its member never takes a proposal for dropped. | Looser: it misses a slow applier whose writes that rule fails. Use the real limit, and have the rule count no time without CPU. |
| TestSlowDisks | Its tracer has a high priority. | As strict: the injected delay and the limits are the same. |
| The planner's late keepers | Two cases that delete a tail now have a voter that ran. | As strict. A new test requires the tail to be kept in the old case. |
| TestDeletingWhatTheLastReleaseRestoredFreesNoOriginalsName | It is reversed. | As exact, of safer behaviour. The name must still come free. |
| TestARescuedReplicaTakesNothingFromALedgerThatWorks | The refusal may be singular. | As strict. It still must seal nothing. |
| The ledger bed, the rescue's `Sync`, `serve`, bulk loads, `contentsNow` and `oldCluster.kill` | Retries are gone, or only in set-up. | Stricter. |
| A wrong copy, old members after a cutover, a late mirror's tail, and a store that is ahead | Expected failures are plain tests. | Stricter. |
| Tests of matched replies, and of a crash before a deletion's check | They have new cases, and a new path. | As strict or stricter. |
| Mocks, fixtures, `undoInPowerCut`, and expected steps | They follow new calls. | As strict. |

## What could fail on a starved host

| Test | Why |
|---|---|
| TestARescueOfTheDisksThatATakeoverLeftBehindLosesNothing, and the ledger bed's `put` | One try. Its author saw the `Sync` fail 2 times in 11, under starvation that also failed set-up. |
| TestALearnerTakesOverFromALoneVoterThatDies | One `put` races a learner's start. |
| TestAfterACutoverTheOldMembersAnswerNobody | An old member that is silent for 10 s misses its stop, which is no longer excused. |
| TestACutoverIsPutOffIfRootsPasswordChanges | Only a busy goroutine, which starts after the order, keeps the cutover from ending first. |
| TestAnIdleMemberIsReadyAgainAfterOneSlowSync | It must see a slow state that ends by itself. |
| TestARollRevivesNoToken | One of five rolls must pass the logins on within a second's sleep. |
| TestAWriteThatOnlyAnOldLeadersTailHasCanBeSalvaged | It salvages once, as soon as any copy is kept. |
| The adopter's tests of dismissal | Their loops have no deadline, so a failure would hang the package. |
