# A second review of changed tests

A model that wrote none of the changes from 919c14cc to 9182d770 read them, and ran nothing.

| Test | Change | Verdict |
|---|---|---|
| Seeded checker, "no other cluster's data is destroyed" | A new excuse covers a volume that is swapped within 1 s of its agent's check. | Looser. Remove it, or state the limit and keep its seed as an expected failure. |
| Seeded checker, `doomed` | It now runs after `decidedUnawares`, which can end the run as excused. | Looser. Move it back, or keep its seed as an expected failure. |
| Seeded checker, the other excuses | They are counted, and six kinds of run bound them. | Stricter. |
| Seeded takeovers, second proposals and mutants | There are new races, a new check and new mutants. Seeds are recorded again. | Stricter. A mutant's seed only names a run that catches it. |
| TestAnElectionFailsNoCallOfASurvivorAndAppliesNoneTwice | The harness's `dial` now repeats a withheld call. | Looser: that is a failure which the test forbids. Use `dialThrough(c.tenant, nil)`. |
| TestAFollowerKeepsUpWithThousandsOfRenewalsOnOneStream | It has five tries after `Unavailable`. | Looser, for a failure that nobody traced. Try again only if the term has changed. |
| TestEarlyCommitsAndProgressRequestsDoNotDeadlock | A write is repeated after any error, for two minutes. | Looser, though a lasting deadlock still fails. Repeat only time-outs. |
| TestJoinersAreFilledByFollowersBeforeTheyAreAdded | A fill is repeated after any error, for a minute. | Looser. Require the first to succeed. |
| The ledger bed's `put` and `holds` | A time-out is repeated for a minute, where 15 s was the limit. | Looser. Keep one try after a fault, and repeat only in set-up. |
| TestARescueOfTheDisksThatATakeoverLeftBehindLosesNothing | The excused `Sync` is gone. | Looser: the slow rejoin passes unseen. Require that `Sync` to succeed. |
| Acceptance `contents` | A read is repeated after any error, for three minutes. | As strict on data, looser on serving once a restore returns. Keep one try there. |
| TestAdoptionsOnPlainHostsOutliveTheLedger | A repeated `start` exits 2, where it succeeded. | As exact, but of weaker behaviour. Record that as the fix's cost. |
| TestAZoneStaysAPlaceWhileEveryOperatorAnswers | It went with the rule that it tested. | Weaker behaviour, which an expected failure now shows. |
| The member's four bulk loads | They have no deadline. | The same assertions, but a hang lasts until the package times out. Give them ten minutes. |
| The member harness's `serve` | It causes a sync if a member calls itself slow. | A little looser: an idle member need not become ready unaided. Use it only in set-up. |
| Acceptance `oldCluster.kill`, and the tenants drill | They accept an old member that has exited. | Right after a cutover. Elsewhere, keep `require.Error` on `Wait`. |
| TestALedgerThatIsTrulyFullSaysSoAndIsStillRead | Its minute counts from the last growth, and growth is capped. | Looser in time, stricter on the quota. A fair replacement. |
| `grant`, `burst`, the refused defragmentation, and the first call to a restarted machine | Set-up is repeated or awaited. | As strict on what each tests. |
| The ledger fleet's `kill`, `AwaitRoom`, the adopter's simulation, and fixtures | They now do what was meant. | As strict. |
| Alerts | They expect a new ticket, and one page for two. | As strict, with new cases. |
| TestOnlyANewSpecLeavesALookStanding, and the override's wording | They follow the new rule and words. | As strict. |
| Slow leader, late keeper, just-joined machine, edits in a recovery, volume with no manifest, orders, revocation and tokens | Excuses and retries are gone, or checks are added. | As strict or stricter. |

## What was done

The four tests of members got the edits above. The seeded checker's two changes stand, and their cases are in the known issues. These are still looser too: the ledger bed's `put` and `holds`, and the rescue's `Sync`. The bulk loads have ten minutes, and `serve` causes no sync.

Acceptance has one try again wherever a read follows a restore, in `contentsNow`. An old member may have exited only after a cutover.
