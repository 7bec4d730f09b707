# A decided override stands, though the majority returns

This has since been fixed: see [an override gives way until it opens](../decisions/an-override-gives-way.md).

**Found by** a model fixer, as what was left of [an earlier fix](an-override-that-could-not-open-lost-writes.md).

**How it shows.** An override's generation is decided, and a machine dies before it opens. The missing volumes return with every write. The cluster still opens with the loss, though no client has gained anything by it.

**Cause.** The decision retires and sets aside every other volume, and each later try at that generation begins from what it chose (rule 6).

**No promise is broken.** A person accepted that very loss, it is on record, all up to the guarantee is kept, and `salvage` prints the rest. An override is promised to lapse if the cluster serves first, and it has not.
Rule 10 did not say when it can no longer lapse, and now does.

**Why it is left.** This was reasoned, and not built. To go back, the volumes that were set aside must count as evidence again, on the record's word that the generation never opened. An old or rebuilt ledger can be wrong about that,
and would then drop acknowledged writes of the override's generation with no person's consent. A restore, or a `keep`, must never give way at all. That risk is of a loss that nobody accepted, to spare one that somebody did.

**Test.** `plan` `TestAnOverrideThatHasYetToOpenGivesWayToTheMajorityThatReturns` is an expected failure.
