# Tests that were eased before the release

**Found by** a model reviewer, in the history of 2d3517c. A model that wrote neither the tests nor the changes then compared each with today's, and ran the earlier form where one still applies.

| commit | what was eased | verdict |
| --- | --- | --- |
| bae4e3d | A second fault held back the promotion, so it could not race the opening | **Put back** for deaths. The hold stays for a lost volume: once a generation has opened on two voters with no mirror, losing one is a lost majority, so the race has two right outcomes. The held test pins one and `TestLosingOneOfTheTwoVotersThatOpenedBlocks` the other |
| 867e8fd | An override of old copies waited for the database's first commit | Already put back in 391ada4, and passes |
| 867e8fd | The old majority woke only once the survivors were sealed | Stays. Without the wait the write may reach a survivor and be kept, and the test demands that it is lost and salvaged. It passed once without. `TestMachinesWakeAtEachStepOfARecovery` has early wakes, though with no override |
| 2202bb7 | A refused `replace --wrong-data` was tried again | That command is gone. `keep` took its place, and the test gives it once |
| 0ce721a | `many-hosts-faults` had fewer clusters, writes and seconds | Already put back in 391ada4. It needs separate hosts, and was not run |
| 4c20c87 | `heavy` aged its preload and struck at 40 s | Already put back in 391ada4: no ageing, 20 s, and keys in random order. Not run |
| 00a9884 | Sixty clusters lost their machines, and were no longer wiped in place | `heal-restores-wiped` has had that fault since 9a9f610. It stops the operators during the wipe, which the first form did not. Not run |
| 703d148 | A test waited for the database's first commit before it deleted the log | **Put back.** A database with no log is now damaged at any revision |
| 48e1ad4, 0673890 | The seeded network kept Raft's messages in order, and gave a cut-off twin none | **Put back** beside today's network, as `TestALooseNetwork` (1,000 seeds) and `TestALooseNetworkStopsNoCure` (a fifth of the healing seeds). All the healing seeds passed once with no order |
| a45e7c7, 26af9a9 | The seeded checker of blocks counted a rollback or a bad page that nothing shows | Stays. The old form called a block that rule 3 requires a breach (seed 83328), and the new one counts those volumes' votes too, so it demands recoveries that the old did not. The old form passes 5,000 seeds today |
| The third outside check | It stopped altering two members alike while it took a third away, and dropped users and `ledger rebuild` | That checker is not kept here. The [fourth and fifth](independent-check.md#the-fourth-check-mirrors-sums-and-the-archive) had the altered majority and the rebuild again. Neither checks users: only `TestAuthLeasesAndAlarmsSurviveARecovery` and the member's own tests do |
| [Two cores](two-cores.md) | Nothing: `TestMembershipChangesInFlight` failed in 2 of 7 runs there, and its limits stayed | Still 5% of requests and 250 ms. Not run on two cores again, so it may still fail there |

## Changed by the later fixes

Each existing test, scenario and drill that a fix changed was read against its form in 391ada4. Four had narrowed.

| test | how | now |
| --- | --- | --- |
| `TestEveryKindOfSourceKeepsLeasesAuthAndAlarms`, `TestAnOverrideRevokesTheShortLeasesThatAPlanCounted` | They called the whole tail committed, and so missed the new code that renumbers one | Each has a case with a tail in doubt |
| `TestARestoreWithABumpedRevisionIsSound` | It counted salvaged lines, and no longer that they are puts | It counts both |
| `TestAVolumeIsNotGivenUpOnAListingFromBeforeItLeft` | It is now told that the scheduler has just come back, and nothing tested the code that finds that out | `TestASchedulerThatHasJustComeBackIsDoubted` does |

`TestALearnerIsTheOnlyHolderOfAWrite` got [`mirror: none`](../bugs/test-a-learners-tail.md). That stays: a leader whose keeper is stopped can't log the writes that it is about. Its checks are the same.
