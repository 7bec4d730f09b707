# A fourth review of changed tests

A model read the tests that had been added or changed since fa634de9, and ran the doubtful ones many at once on four cores.

## Changes that others made

| Test | Change | Verdict |
|---|---|---|
| `mirrored`, in `test/faults/control` | It left out any kept mirror that a recovery had bypassed. | Looser, since a product that kept every tail would have passed. It also returned the tail first, so a later step could wait for its release. Both are mended below. |
| `blockedAheadOfItsStore` | It takes the goal for the commit index once, and pauses between two kills. | As strict. Every member must still know the last write to be committed, and only the set-up changed. |
| TestAValueThatRotsUnderARunningMemberIsNeverUsed | The defragmentation itself must find the rot. | Stricter. |
| TestDamageIsFoundUnlessItChangesNoRow | Its fixture uses etcd's own defragmentation. | As strict. |
| TestAWriteThatOutlastsAnOverrideReplacedWhatItsReplyNamed | It stages its scene until that holds, and must then fail. | Stricter. |
| TestAFloorRisesWhileADefragmentationHoldsTheDatabase | None, but a defragmentation no longer holds the database. | It shows less. Nothing in it now holds the database for long. |
| TestOnlyTheSameManifestTakesAnAdoptedClusterOver, and the test of many labels | The stand-in refuses a start, since the controller now asks. | As strict, with a new case for an etcd that is not fenced. It no longer shows that another address leads to a new copy. |
| The seeded simulation's `noteSent` | The model notes what a leader sends, as a member does. | As strict: the checker is the same. No mutant shows that the note is needed. |

## Changes that this review made

| Test | What was wrong | Now |
|---|---|---|
| TestWritersWaitForALeaderThatIsSlowToApply | It turned a rule off, and had two races. | [The product is fixed](../bugs/a-starved-member-passed-the-bound.md), and the test runs it unchanged. |
| The member harness's `login` | It repeated after `Unavailable`. | One try, as in fa634de9. |
| TestAFollowerAppliesAWriteBeforeItsLeaderKnowsOfTheCommit | Its lease calls came late, and an election failed it once in 12 runs. | They come once the follower has applied the grant. It fails without either wait of the leader's. Only an election excuses an error. |
| TestARollRevivesNoToken | It slept, and one of five rolls had to pass. | It waits for each member to inherit, and then one token must be refused. |
| Rule 18's mutant of a deletion's owner | It weakened two guards. | The checker judges the order again, so the mutant weakens only the planner. An order may name another's data only if the agent saw none when it checked that order. |
| TestAWriteThatOnlyAnOldLeadersTailHasCanBeSalvaged | Once in 16 runs the leader noted the commit before it died, and the cluster was rightly disputed. | It stops the leader, reads its disk, and writes again until the write is in the tail. It waits for that leader's copy. |
| `mirrored` | As above. | It leaves a tail out only if the certificates do not rule it out, and returns the rest. |
| TestADisputesLastWritesAreArchivedWithNoQuorum | Its alarm had one try. | The set-up repeats it. |
| TestAnOperatorThatIsCutOffGivesNoAccessAndTakesNoOrder | It freed a port of 127.0.0.1 and took it again. | It has a loopback host of its own. |

The same runs found [a data race in the product](../bugs/a-repeated-grant-raced-its-call.md).

## What starvation still fails

These keep their limits. Each failed only at the load shown, under the race detector, on four cores.

| Tests | Load | Result |
|---|---|---|
| The ledger's takeovers | 40 at once, beside other work | 14 of 50 runs failed, most in the set-up, where one-second leases bring needless takeovers. Two failed at the rescue's `Sync`. With 10 at once, none of 40 failed. |
| The member's tests of logins and elections | 48 at once | Four tests from before fa634de9 failed, on time-outs and lost quorums. One failure was the one-try `login`. |

TestACutoverIsPutOffIfRootsPasswordChanges and TestAfterACutoverTheOldMembersAnswerNobody passed 9 runs of 9, and TestAnIdleMemberIsReadyAgainAfterOneSlowSync 12 of 12, so they are unchanged. The first could still fail if its own process stalled for a whole cutover, and the second if an old member stalled for 10 s.
