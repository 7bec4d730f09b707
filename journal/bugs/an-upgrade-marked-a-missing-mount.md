# The first start after an upgrade marked a missing mount, and a rebuild marked nothing

**Found by** a model tester of upgrades.

**How it showed.** A fleet of the first release started while its backup mount was missing. `plan` said that there was no backup, new ones went into the bare mount point, and the real store was refused once it was back.
And if such a fleet's ledger was rebuilt before its first start, its store never got a mark, and took no backup again.

**Cause.** The first release marked no store, so whatever was at the URL got the mark. A rebuild, to avoid just that, noted the store as marked without looking.

**Fix.** A place with a cluster's backups is no missing mount. The first mark needs a backup of some cluster that has been open for longer than the period. A rebuild marks a store that lists any.
`up` marks a store inside the fleet's own directory, which may well be empty.

**Cost.** An outside store that never got a backup, though one was due, needs its mark made by hand. The error says how.

**Left.** A fleet whose clusters are all younger than one period, and a mount inside the fleet's directory, are still marked blind at that one start. The first has an expected failure.
A rebuild that could not see such a store noted it as marked, which was [fixed later](a-store-that-a-rebuild-missed-was-never-marked.md).

**The fix had a bug,** which a model tester of it found: a new fleet whose store was out of reach for its first period never marked it. The check now applies only if the oldest cluster was not created under later rules.
`acceptance` `TestANewFleetMarksAStoreThatComesLate` shows that.

**Wrong turn.** Marking the inside store wherever a directory settles would have given each host of a layout a store of its own.

**Tests.** `operator` `TestTheFirstMarkGoesOnlyWhereAnOlderClustersBackupsAre`, `ledger` `TestARebuildMarksAStoreOnlyIfItHasBackups`, `layout` `TestAStoreInsideAFirstReleasesFleetIsMarked…`.
