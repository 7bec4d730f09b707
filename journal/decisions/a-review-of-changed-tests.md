# A review of changed tests

A test that fails may be replaced only by one as strict, and someone else must check that. A model that wrote none of the changes read every line that the commits from 4b374285 to f5dfc10c removed or altered in tests, scripts, the seeded checks and their mutants. The verdicts come from reading. It ran only a few single tests, and no mutant.

## Changed tests

| test | change | verdict |
| --- | --- | --- |
| The three fleet tests of an old copy of the ledger | After a takeover, a replica need only wait | **Looser.** A sound start waits for a moment too. It should still be waiting 5 s later |
| CI's upgrade drill | Starts from ddde32ba, and goes back to it | **Looser.** No running fleet of 9e8158b is upgraded any more, though that is promised. Run both |
| `TestOnlyTheMonitorKeepsItsSlack` | Allows three missed threads | **Looser**, as the expected failure of a listed bug |
| `TestSealsStopALedger…` | Reads its seals again | As strict. The late chain has its own test |
| `TestAnUnprovedClusterWaitsForItsVolumes` | Its volumes are out of reach until the block is seen | As strict |
| `TestAReplicaWithOneAlteredByteIsReplaced`, and the ledger's harnesses | A shorter pattern; operators stop together | As strict |
| `TestALeaseThatIsOverdueShowsNoNegativeTime` | Fails at a standstill of two minutes, not a total | As strict about the time shown, which a new test pins. It no longer bounds the speed |
| `TestALeaderCanRemoveItself` | Asks a member that stays | As strict |
| `TestWritersWaitForALeaderThatIsSlowToApply` | No late write, where 20 passed | Stricter |
| `TestCopiesThatRunAhead…` | A fixed head start, and 2.7 s | Stricter, but see below |
| `TestTheKeysThatACompactionWillLeave…`, `TestAZoneThatReturns…`, the tests of formats, the last voters' drill | More cases | Stricter |
| `TestAdoptionsOnPlainHostsOutliveTheLedger` | Votes must return unasked, and the refusal is tried on another name | As strict |
| `TestSegmentsAloneMakeNoStoreOfAPlace`, `TestSalvageGivesWhatAnotherHistoryLacks`, `TestATenantAdoptsOnlyIfAllowed…`, the simulated store, the Kubernetes drill, and calls with new arguments | Set-up or diagnosis only | As strict |
| `TestAnOperatorOutsideTwoZonesIsAPlace`, `TestWhatTheLedgerOutlives` | A restart with a zone off must wait | Intended, and a promise is weaker |
| `TestNoDamagedByteOrTornWrite…` | Ignores the mark of a restart | Intended. The mark has its own test |
| `TestAPolledRenewalHoldsForItsWholeTTL` | Allows the measured delay off the TTL | Intended |
| `TestSalvagePrintsNoWriteAsLost…` | The transaction's outcome is unknown, and the set-up has five tries | Intended. No assertion is tried again |
| `TestAFollowerCatchesUpOnEntries…` | Repeats its filler transactions | Intended. Its assertions are the same |
| `TestAnOverrideLapsesWhenItsPausedClusterServesAgain` | No longer requires a second generation | Intended, with two more assertions |
| `TestAGapInTheArchiveEndsByItself…` | The gap is filled | Intended. Another test has the snapshot |
| Three tests of how far a lone voter's mirror reaches | One test of the new rule | Intended |
| `TestOnlyANamespaceWithTheFleetsLabel…`, `TestAPlatformProvisionsClusters…` | New exact results | Intended |
| Seeded checks | Three new ones, and more troubles | Stricter |
| The seeded archive | Operators know its end without a report | Intended. A late report of it is no longer modelled |
| Seeded adoptions | A seat may send two replies | Intended |
| Mutants of rules 15, 17 and 19 | New seeds and quotations | As strict. None is gone, and each must still be caught |
| The seeded check that a closed generation's mirror stays as it is | Excuses one that comes into force after a rebuild | Intended, but **looser** than it need be. It trusts the planner's mark, and should check that the mirror truly has more |
| `TestARestartedMemberRefusesAMirrorThatWentBackWithTheLedger` | A blow that must pass, in place of seed 806 | Stricter for the part that is fixed. Seed 806 now shows no breach, but only because it ends in a stated limit of the ledger, where two writers remain possible. Keep the seed too |
| `TestAManifestIsNeverOverwrittenInPlace` | Reverses an older test | Intended |
| `TestARollStopsThoughTheClustersHaveRegrownElsewhere` | The member's failure must be on record | Intended. A new test has both sides of the rule |
| The Kubernetes drill's broken release | A new cluster gives it a member to break | As strict |
| Two tests of adoption's refusals | They go through the callers | Stricter |

## Tests that assume a speed

| test | race | edit |
| --- | --- | --- |
| `TestAStopAnswersNoSingleRenewalWithAnError`, `TestAuthLeasesAndAlarmsSurviveARecovery` | They require a TTL of 3600, and a late reply now names less | Allow the measured delay |
| `TestCopiesThatRunAhead…` | A sender whose head start outlasts the other copy never sees the shared rate | Look for the rate during the head start |

## Promises that are weaker

- Some sites with two zones no longer restart unaided with one zone off.
- An election can fail a refused write, or a transaction that passes over a branch that writes. It used only to delay them.
- A store that is down can leave a gap if a replaced volume's machine has no place for another. The only limit promised was room on the disk.
- New mirrors get at most 512 MiB of what the archive lacks, and no override gives way to a source that has failed. Both limits are newly stated.
- A drain does not end while the store is down, a late renewal names less than its TTL, and a lease's length is not recorded under an agent of 9e8158b.

The first two are the price of fixes for lost writes and wrong answers.

## Older commits

| commit | verdict |
| --- | --- |
| 94aca1bf | As strict. The kill still follows the pause, and an outage is timed from the same start. Contenders get no pause, so a comparison is not quite even |
| db464c64 | Intended, since a takeover changes every ID. A needless takeover now passes |
| 49198750 | **Looser** in one way: it dropped a blow 3 s after the keepers' second death. Keep the old scenario beside the new |
| ccffddd9 | Harsher in its faults, but **looser** in its world and timing. Put back the reference world and 10 s |
| a001fd11 | Sound. It forgets only what an override that has lapsed gave up |
| ee7d307f, a4cfe6d1 | Intended, with the same assertions |

## What was done

The old copy must now still be waiting 5 s later, the racy tests are mended, and the new excuse checks the mirror against the model. CI upgrades from 9e8158b again. That showed that a drain no longer ends under that release's agents, which don't say how far the archive has come. The changelog says so, and that drill upgrades the machines first.

The scenario that 49198750 rewrote is back, as `keepers-twice-then-members`, and `lone-voter-then-keeper` has the reference world and its fault at 10 s again. Each passed every check twice, on an overloaded host. No test has taken the place of seed 806.

Another model read the later changes, and found three looser. The late keeper's test now asks `status` until it shows the incident, `TestTheLifeOfACluster` no longer ties an imported snapshot's removal to its backups, and three restarts of the ledger get more time. It accepted the last. The other two have not been put back.
