# Beats pushed the ledger's writes out of the store

**Found by** a trial of [the staggered power cut](a-small-site-stays-down-after-a-staggered-power-cut.md), in which the zone that had lost power last stayed off. The other two operators sealed enough, but lacked writes that no place had any more.

**Cause.** An operator's chain in the store kept its last 128 objects. While the store is one of the last two places, each beat and read writes one, so the entries were gone within seconds.

**Fix.** A chain also keeps the last 128 objects that have entries.

**Cost.** A chain has up to twice as many objects, and a survivor that needs the store's entries reads them all.

**Test.** `TestBeatsPushNoEntriesOutOfTheStore`.
