# After a rebuild of the ledger, an override deleted the mirrors with the lost writes

**Found by** a model tester of the recovery, on real processes.

**How it showed.** The ledger is rebuilt while two keepers are away. Their voters' volumes are then lost, and the keepers return. An override from the third voter gave up two acknowledged writes.
The mirrors that held them were deleted within 7 s, and `salvage` had nothing.

**Cause.** A rebuild records such mirrors as attaching. An override kept only mirrors in force, and struck off the rest.

**Fix.** An override also keeps each attaching mirror of a rebuilt generation that is unread, or has an entry which its source lacks.

**What remains.** Such a mirror is no evidence, so it does not top up the survivor, and `plan` does not count its writes among those known to be lost (the expected failure `TestAPlanCountsWhatOnlyAnUnconfirmedMirrorHolds`).

**Test.** `plan` `TestAnOverrideKeepsAnUnconfirmedMirrorThatMayHaveMore` fails without the fix. In the tester's case `salvage` now prints both writes.
