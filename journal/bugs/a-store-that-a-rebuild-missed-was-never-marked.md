# A first release's store that was away for a rebuild was never marked

**Found by** a model tester of upgrades, and left open by [the first fix](an-upgrade-marked-a-missing-mount.md).

**How it showed.** The ledger was rebuilt while the backup mount was missing. Once that was back, every backup was refused until a person made the mark.

**Cause.** A rebuild can't tell whether the lost ledger had marked the store, so it noted it as marked, lest an operator mark the bare mount point.

**Fix.** It notes it as doubted. An operator marks such a place once it shows something of a cluster, which is the evidence that the rebuild itself takes. It is never called complete.

**Cost.** A new field in the settings, `doubtedStores`. A first release's store that has no backup at all still needs its mark made by hand.

**Not fixed with it.** A fleet whose clusters are all younger than one backup period still marks a missing mount at its first start after the upgrade. The first release wrote nothing of a backup
anywhere but in the store, so that mount point and a store that rightly is empty look the same. Refusing both would leave a sound fleet with no backups.

**Tests.** `acceptance` `TestAStoreThatWasAwayForARebuildIsMarkedOnceItShowsItsClusters`, and `ledger` `TestARebuildLeavesAFirstReleasesStoreThatIsAwayToBeMarked`, which was the expected failure.
