# `salvage` took a repeated override for a recovery that lost nothing

**Found by** a model tester of the operator's tools.

**How it showed.** An override's generation never opened, and the next went on from the same volume. When the other two returned, `salvage` left out the last acknowledged write, and exited 0.

**Cause.** The fix in [the entry on writes that were proposed again](salvage-printed-writes-that-were-proposed-again.md) took every certificate with no override for proof of all that had committed.
One that repeats an abandoned override has none of its own, and carries only that override's revision.

**Fix.** Such a certificate proves nothing. The other readers of a certificate's override were read for the same mistake: `audit` and the list of overrides mean the person's order, and are right.

**Test.** `etcddir` `TestASalvageLeavesOutWhatAnEarlierRecoveryShowedUncommitted`.
