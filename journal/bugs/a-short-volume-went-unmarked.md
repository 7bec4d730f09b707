# A volume that had undone a write went unmarked

**Found by** the models that tested [two](a-short-joiner-counted-again.md) [earlier](a-mirror-that-had-answered-was-forgotten.md) fixes. The first case was seen once on real processes.

**How it showed.** A decision took its tail from one mirror, before the short volume's own had answered. Or, after a rebuild of the ledger, an unconfirmed mirror answered during the wait for another. In both the keeper then died, and after 25 s the cluster went on without the write.

**Cause.** The volume was not marked as short, so it counted as evidence.

**Fix.** A decision waits for the mirror of any volume at rest that lacks the tail, if its keeper is in reach. An unconfirmed mirror that has more than its volume is put in force, as the rebuild would have done had it read it, and the volume is marked. That is the one change that a closed generation's mirror may undergo: it replaces a volume that would have counted, and holds more.

**Cost.** A keeper that hangs, and is not yet suspected, delays such a recovery for as long as a hung member would.

**Tests.** `plan` `TestADecisionReadsTheMirrorInReachOfAVolumeThatIsBehind` and `TestAMirrorThatShowsMoreDuringTheWaitIsRememberedAfterARebuild`.
