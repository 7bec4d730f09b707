# `salvage` trusted the last release's fingerprints

**Found by** a model tester of the operator's tools.

**How it showed.** Release ddde32ba overrode to a deposed leader, and was upgraded. `salvage` then printed a write that had been kept, and exited 0.

**Cause.** [The fix of the fingerprints](salvage-matched-no-fingerprint.md) changed how they are made, with no mark. The record's old ones matched nothing, and their list still passed for whole.

**Fix.** New fingerprints begin with a dot, so the record needs no new field. A list without it rules nothing out, and such a write is marked `mayBeKept`.

**Test.** `etcddir` `TestTheLastReleasesFingerprintsRuleOutNoSecondProposal`.
