# Two things that a rebuild can't know

**Found by** models that reviewed the limits. Neither was shown on real processes, and both stay open.

## A generation's number, used twice

A rebuild [counts the earlier ones](../decisions/counting-rebuilds.md) from the ledger's floors. Let every machine and store that heard of the first rebuild be out of reach. The second then reads exactly what the first did, and so picks the same number. Only three things could differ.

| input | why not |
| --- | --- |
| A wait for all places but one | A rebuild is the way out for a site that has lost those for good |
| A clock | It can go back. Each skipped generation also costs an override 10⁹ revisions, so 90 leaps of 100,000 pass 2⁵³ |
| Chance | With 90 leaps to draw from, it only makes the collision rarer, and the later generation may be the lower |

`restate` `TestARebuildThatHearsOfNoEarlierOneLeapsPastIt` is the expected failure.

## A majority that a lone voter had replaced

The voter is out of reach, its keepers have gone back, and [the store never heard](the-store-heard-late-of-a-recovery.md). Every disk in reach [holds what it would if that voter had merely died](../decisions/a-survey-remembers.md).

**Tried.** `doubt` asked for `neverSealed` whenever one volume is missing, and not only once a seal was seen. That ends the case. It also blocks a mirrored cluster that has merely lost one member, for good if that volume is destroyed,
and three tests of `restate` failed. A sound majority would then need an override, which would go on from the same volumes without the same writes. It was taken out again.

`restate` `TestARebuildRevivesNoMajorityThatAnUnreadVoterReplaced` is the expected failure.
