# Independent scripts whose set-up no longer holds

Of 353 independent fault scripts, run on 2afae30e, 341 passed. Those about scale and real sizes were not run. Three still show their fault: the way back to 9e8158b, a zone that returns, and two cancelled lock calls. All three are known issues. Nine failed in their set-up, so they say nothing of their bug:

| script | why | what tests that case now |
| --- | --- | --- |
| `a-viewer-sees-a-tenants-key` | It makes a copy differ by a restore in place, [which is now refused](../bugs/a-restore-of-a-copy-restored-nothing.md) | `TestAViewerIsNotShownWhatDiffers` |
| `a-machine-that-goes-back-has-a-cluster-buried` | It needs a cluster to go on after a rebuild without the store, [which now waits](../bugs/a-rebuild-went-on-without-the-store.md) | `TestARebuildBuriesNoClusterWhoseLastVolumeIsAway` |
| `a-rebuild-deletes-an-older-generations-mirrors` | The same | `TestARebuildListsTheMirrorsOfEarlierGenerations` |
| `a-defragmentation-widens-the-rollback-window` | It delays a rename by 25 s to stand for a long copy. That is now a hung disk at the only other voter, so its puts fail | `TestAFloorRisesWhileADefragmentationHoldsTheDatabase`, which shows less than it did |
| `report-omits-an-outage-after-a-power-cut` | It read `seconds` of an entry that had none, probably an outage that was still ongoing. It passed in three more runs | |
| `a-namesakes-certificates-keep-a-cluster-down` | It orders a rebuild after two operators lose their disks. The third [now takes the ledger over](the-ledger-takes-itself-over.md), so the order is refused. The script passes if it waits for that instead, but then tries no rebuild | `TestARecordThatTurnsOutToBeANamesakesLeavesNoCertificates` |
| `a-cut-off-controller-undoes-later-edits` | It cuts the controller off 0.1 s after an edit, and needs the status to be unwritten then. The controller now watches, where it polled each second, and had written it in five tries of five | `TestAControllerThatIsCutOffAppliesNothing` |
| `a-rollback-never-replaces-two-crashing-pods` and `an-upgrade-costs-a-full-cluster-its-quorum` | They post the chart's disruption budget without rendering it. That [had to become `minAvailable`](rolls-and-drains-on-kubernetes.md), which is computed from the values. Both pass unchanged with `CHART` set to a copy whose two budgets say 2 and 3 | `TestAPodThatARollBrokeGoesFirstOnceItIsRolledBack` and `TestARollWaitsForAFullClustersVoter` |
