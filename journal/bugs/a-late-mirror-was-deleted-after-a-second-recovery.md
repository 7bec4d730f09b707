# A late mirror was deleted after a second recovery

**Found by** a model tester of suspected losses. [An earlier entry](../decisions/a-keeper-that-is-late.md) had left it open.

**How it showed.** In a power cut the leader's volume was destroyed, and another disk undid three writes. The keepers stayed off through two recoveries. When the old leader's keeper returned, its mirror showed those writes as committed, and was deleted with no incident.

**Cause.** A mirror that no recovery had needed was judged against the origin on record, and only if that origin followed the mirror's own generation. The second recovery replaced the origin, and a mirror with nothing to be judged against passed for redundant.

**Fix.** As a decision replaces an origin, it leaves that origin's log with each mirror that still depends on it.

Marking every unread mirror at the first decision, as the needed ones are, would raise a false incident for any uncommitted tail, which a dead leader's mirror often has. A new field would stop operators of the last release. So the mark is the existing one with no generation in it, and only the mirror's commit is judged. An old operator reads it as the stricter mark.

**Left open.** A mirror that a rebuilt ledger first hears of two recoveries late has no history to be judged against.

**Test.** `plan` `TestAKeeperThatMissedTwoRecoveriesIsStillHeard`.
