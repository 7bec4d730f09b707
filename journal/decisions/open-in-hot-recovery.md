# What hot recovery left open

Commit 391ada4 admitted these in its journal and its [promises](promises-of-hot-recovery.md). A model that wrote none of it listed them, and read the later fixes for each one's state.
Missed targets for speed are left out, and so are faults that it had already fixed. *Expected* names a test that is marked as an expected failure.

## Lost writes, wrong answers and two writers

| admitted | state |
| --- | --- |
| Storage that undoes its last writes is not noticed (rule 7's window; 42 of 40,000 seeds) | [Narrowed](../bugs/loss-17-a-promise-off-the-volume.md). Open if the machine is lost too. Expected: `TestAVolumeThatUndoesItsLastWriteAsItsMachineIsLost` |
| An old ledger that lacks its last quarter of a second loses writes. Written down after seed 2011322 | [Fixed](../bugs/the-window-in-the-ledgers-floor.md) while two holders answer. Expected otherwise: `TestAnOldCopyIsNoticedThoughNoMachineHeardOfWhatItLacks` |
| One ledger disk that goes back by under half a second is not noticed | Open, with no test |
| A sound copy that is wrong answers until it is compared | Open. Expected: `TestASoundCopyThatIsWrongAnswersNobody` |
| An old copy's comparison misses leases, and a lost key once the tenant has compacted | Open. Expected: `TestAnOldCopyShowsWhatTheMembersLost` |
| A copy from before an override is not compared | Open, with no test. An override now [deletes no volume](../bugs/loss-27-what-an-override-is-built-on.md) |
| After an override, timed-out writes take the revisions of lost ones. Written down after outside run 2102 | [Fixed](../bugs/wrong-15-one-revision-two-values.md) |
| A false `--confirm-stopped` gives two writers | [Open](../bugs/loss-21-what-a-fence-cannot-reach.md). Expected: `TestRule11AFalseWordStillLeavesOneWriter` |
| So does a false `clocks: run`; and a reply that is held up may acknowledge a write that an override gave up | Open, with no test |
| A false `--fixed-volumes` gives stale reads | Open. Expected: `TestADetachedMajorityWithFixedVolumesGivesNoStaleRead` |
| An override revives a released lease of over 60 s | Open. Expected: `TestAnOverrideRevivesNoLongLeaseThatWasReleased` |
| After a lost ledger, a second override does not wait for the leases that the first revoked | Open, with no test |
| An override never uses the archive, and its known loss is a lower bound | Open. `plan` says when `restore` would keep more |
| A restore to a time may lack the last second's writes | Open. Older ones [could be missing too](../bugs/a-restore-to-a-time-lacked-older-writes.md), and such a time is now refused |
| The archive has a gap around a rebuild, and when a joiner leads early. Written down after runs 214 and 1111 | Open. A restore into it is refused. [A large idle database](../bugs/a-large-idle-database-kept-its-gap.md) no longer keeps it |

## Outages and access

| admitted | state |
| --- | --- |
| With no ledger, a dead keeper stalls its member | [Open](a-keeper-needs-the-ledger.md), and for longer than was said. Expected: `TestAKeeperThatRestartsWithNoLedgerTakesItsMemberBack` |
| With no ledger, no stopped member starts, and a degraded cluster shuts without most wardens | Open |
| A lone voter that is lost within 3 s of opening, with its earlier keeper, stays blocked. Written down after its first test failed | Open |
| A whole log beside a damaged database is no evidence | Open |
| A hung or read-only disk on a machine that answers can keep a cluster blocked | Open |
| Once most wardens are gone for good, every override needs `--confirm-stopped` | Open. The release needed none with a voter sealed |
| If no quorum is seen after a promotion that ends in a dispute, `keep` asks for `--confirm-stopped`. Written down after seed 600745 | Open |
| An operator that reaches a source's agent and not its member adds no learner. Written down after a run that never came back | Open |
| The gateway cuts a second survivor's clients, and may cut those of a member that stalls for 0.75 s | Open |
| Starved operators call live machines silent. A pause of over a second can cost a generation | Open. It costs no write |
| Members reached 3.8 GB while loading, on a backlog that nothing bounded | Not measured again |
| A restore once did not return in time, and the model of a large fleet once panicked | Causes unknown: the logs were not kept |
| A revoked person's or machine's open connections stay open | [Fixed](../bugs/access-4-an-expired-certificate.md) |
| An agent that knows a cluster's UID can follow its floors. Agents are trusted with time | Open |

## Tests that it eased, or lacked

| what | state |
| --- | --- |
| Seeds whose old ledger nothing in reach shows, or that lost a release, end unjudged: 809 of 25,500 | Still so. The model raises the floor late, as the product no longer does. The ledger's expected failure stands for them |
| The outside judge counts a loss only from the last acknowledged write that survives (run 2102) | That judge is not kept here. The drill's checker requires a suffix, and that no guaranteed write moves |
| The seeded checks excuse blank volumes, a reply under way, a short volume, a leader that a mirror stalls, and a copy that the hashes went against | Still so. Each follows a stated rule |
| Three weakened rules were dropped, since no seed caught them | Still only unit tests |
| The seeds no longer require a tail from a frozen member | Still so. `TestAnOldCopyIsToppedUp` has it on real processes |
| Seeds that once did not heal replay something else now | Replaced in 391ada4 by ailments with a busy leader |
| Six tests and four scenarios got `mirror: none` | They run the fault that they always ran. Some have a twin with mirrors |
| The gateway's lower bound went from 1 s to 0.5 s | Still so. The design gives 0.7 s |
| A silent stream's limit went from 10 s to 14 s | Put back in 391ada4 |
| Chronic seed 11592 fails, by the checker's count of mirrors on a paused keeper | Not run again. CI's seeds don't reach it |
| No test of a ledger replica that meets damage while it runs | Added: `TestAReplicaThatMeetsDamageWhileItRunsGivesNoWrongAnswer` |
