# A history that began again had no base

**Found by** a model tester of the operator's tools, in two ways. It is what was left of [an earlier fix](writes-since-a-restore-had-no-base.md).

**How it showed.**

- A cluster with `mirror: all` was rebuilt from the archive, and lost every volume again within 15 s. It was blocked as `no-base`. A write from before the first loss was then in nothing that could be read, and `salvage` exited 0 without it.
- The ledger was lost and rebuilt while a restore waited for leases. The cluster opened, and lost its volumes. `plan` chose the history that the restore had given up, and the override brought the mistake back.

**Cause.** Such a source's log begins at an entry of its own, so only a new snapshot leads to it. That was due after 15 s, waited up to 10 minutes more while any cluster was down, and was not asked for at all if the record
had lost its origin. The old mirrors, which had the writes that the archive lacked, were deleted meanwhile.

**Fix.** The snapshot is taken as soon as the generation opens, ahead of other backups, and in an outage too, one at a time. A record that may hide such a generation has the store listed, and gets a snapshot if its newest is superseded.
Old mirrors stay until the base is stored. With no base, `salvage` follows the mirrors back towards the store, and exits 3 with each gap.

| way to close the rest | against |
| --- | --- |
| Open only after the snapshot | An override must work with no store, and a large database would be down for minutes more |
| Archive the mirrors' tail before the generation opens | It may be abandoned, and the next may keep a shorter log. The archive must have only committed entries |
| Keep the tail in the source's log, as a cold recovery does | The replayed database lacks the membership of that time. It would not help an override, whose survivor alone had its database |
| Join old mirrors to new ones in the verdict | That is a new case of rule 14. [A later fix](a-rebuilt-cluster-had-no-base.md) joins them with none |

**Still open,** though no longer after a rebuild from the archive. Losing every volume before that snapshot is stored, about 2 s for a small database, blocks the cluster. `salvage` then has the writes. In that time a forgotten restore is also still passed over by `plan`.

**Cost.** A listing of the snapshots after each recovery or change of owner, for a cluster that was ever overridden or went through a rebuild of the ledger. While the store is down, old mirrors keep their room, and hold up a drain of their keepers.
`salvage` may name a gap that has no write in it.

**Tests.** `operator` `TestAHistoryThatBeganAgainGetsABaseAtOnceEvenInAnOutage`, `cli` `TestSalvageWithNoBaseGoesBackToTheStoreOrNamesTheGap`, and `acceptance` `TestOldMirrorsGoOnceARebuiltClusterHasABase`, which failed before.
`TestAnOverriddenClusterOutlivesItsVolumesBeforeItHasABase` checks the salvage, and has the rest as an expected failure. `TestWithNoBaseLeftAMirrorIsSalvaged` took exit 0 though the earlier writes were missing, and now requires the gap to be named.

**The fix had a bug,** which a model tester of it found: while the newest backup's record could not be read, the search for a base failed, and no routine snapshot was taken. One is now taken anyway. `TestABaseIsTriedThoughTheNewestBackupCannotBeRead` shows it.
