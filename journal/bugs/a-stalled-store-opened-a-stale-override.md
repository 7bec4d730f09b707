# A stalled store opened an override after its majority was back

**Found by** a model tester of the core.

**How it showed.** The backup store was stopped for 8 s as an override was about to open. Meanwhile every missing machine returned with a sound volume. When the store answered, the override opened, without 20 of 20 acknowledged writes.

**Cause.** The reconciler decided the opening, waited up to 20 s for the store, and then wrote the old decision. The listing of the archive, up to 15 s, lay between look and write too. And while the store refused the record, no step was taken, so the waits for unread copies ran out with nobody asking them.

**Fix.** An override's opening is written only within 500 ms of the end of its look. Otherwise the same pass takes a full look. The reconciler remembers that the store was told of that generation, so a store that is always slow costs one wait. After a slow or refused telling it forgets every fault of a volume or mirror, and begins the waits for them anew.

So an override now lapses more often after the store was told. Its `.began-N` record stayed for good, and a restore took that for a history. A lapse is now sent with the spec, which is retried, also by the next owner. A record that shows the lapse voids the announcement, for restores and for rebuilds. A backup that ends late no longer replaces the announcement.

**Tests.** `TestAnOverrideOpensOnlyStraightAfterALook`, `TestTheStoreForgetsAnOverrideThatLapsesAfterItWasTold`, and the seeded blow "majority returns while the store is slow", with its mutant.

**Not chosen.** Telling the store at each try never opens with a slow one. Removing the announcement loses to an upload that lands late. The first form of `voids` asked `WasSkipped`, which counts lapsed generations too, and so voided nothing.

**Cost.** After a slow store, one more look, and up to 20 s more if a copy is in reach and does not answer, or is on its way.

**Left.** The look and the ledger's write take time too, and a majority that returns within them is missed. If the ledger is lost before the store hears of the lapse, the store still says that the override may have opened. The lapse of an unproved record is sent only once that is proved.
