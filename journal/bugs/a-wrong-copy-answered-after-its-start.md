# A wrong copy answered after its start

**Found by** the design of [the last right copy](../decisions/the-last-right-copy.md), which weighed this fix and left it.

**How it showed.** A database with one wrong value, and sums to match, was started. It served that value until the operator compared hashes.

**Cause.** The gate opened before any comparison. And the members' own comparison would never have found it: a database that is adopted, as at an upgrade, begins a new running sum and takes up the leader's.
So a start is not like any other moment, as that entry had it.

**Fix.** A member's mark now comes with the sum of its key rows, which both sides have in memory. A member that starts with keys keeps its gate shut until one other voter has given that,
and raises the alarm if it differs. The comparison every 5 s uses the sum too.

**Cost.** One call to a peer at each start, which is at most 5 s if that peer is silent. A lone voter, and so every recovery's source, does not wait. An upgrade of a cluster with old damage now shuts it sooner.

**A snapshot needs none.** It is the leader's copy, proved by its sums, and the leader is compared with each follower already.

**What remains.** A copy that goes wrong while it runs answers for up to 5 s. Copies that are wrong alike answer for as long as the right one is away, and nothing in reach can show that.
Only a comparison in each round would close the first, and a write's reply would still come before it.

**Tests.** `TestASoundCopyThatIsWrongAnswersNobody` is a plain test now. `TestCopiesSumTheirKeysAlikeWhateverTheirRestarts` looks for false alarms. `TestCopiesThatAreWrongAlikeAnswerNobody` is an expected failure.

Two tests needed the bug to set their scene. `TestSoundCopiesThatOnceDifferedShutTheCluster` now gives the wrong copy its running sum directly. `TestNoCopyAnswersWhileAPersonIsAwaited` waited for the wrong copy
to answer, and now requires that it does not. Its third voter is no longer replaced first, since the cluster is shut by then.
