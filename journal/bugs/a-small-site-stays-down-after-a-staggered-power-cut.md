# A small site stays down after a staggered power cut

This bug is open, and has no test yet.

**Found by** a model tester of new fixes. [The fix for one old disk](one-old-disk-let-an-old-ledger-run.md) caused it.

**How it shows.** Three hosts, each a zone with an operator and a machine, lose power 12 s apart, in the order c, b, a. Zones a and c return, and the store is sound. Nothing is served until b returns. Likewise, once c and then b have died, a plain restart of a's agent stops the ledger. Each showed in 2 of 2 runs, and neither on ddde32ba. `whatif` gives no warning.

**Cause.** Zone c was dropped when it fell silent, so the places are a, b and the store. `View.doubts` needs every rule to hold without a's one restarted holder, which leaves only the store. To admit that holder again, or to add c, takes the same two places.

**Why the fix stays.** The old behaviour could lose writes, and this one only waits.

**To try.** An agent that restarts under the same boot of the kernel may be able to show that its disk is the same. With a majority of operators at hand, their own holders might vouch for the machine's.
