# A lost site came back with an old spec

**Found by** a model tester of backups.

**How it showed.** A quota was raised 30 s before the site was lost. The restored cluster had the old one, and refused every write.

**Cause.** The record went to the store only with a snapshot, so once an hour.

**Fix.** A cluster's owner stores `UID.spec` within a second of a change, and tries until it has. If the store has none, as from an earlier release, a restore refuses a database that is over its quota.

**Dropped.** Rewriting `UID.record`. A late upload could replace the record that an override had just stored, on which rule 16 rests. Writing in `apply`, which would fail or forget while the store is away.

**Cost.** One small write for each cluster whenever it gets another owner, at most 32 a second.

**Test.** `acceptance` `TestAPersonChoosesBetweenTwoFleetsNamesakes`.
