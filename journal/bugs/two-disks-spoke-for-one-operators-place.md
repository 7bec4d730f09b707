# Two disks spoke for one operator's place

**Found by** the seeded simulation, in one of 3,000 trials of takeovers, after new kinds of trouble had moved its draws. The ledger had two histories. The first guess was a holder that had been put back and granted an epoch twice, but that seed put none back.

**Cause.** Beside two zones, an operator elsewhere is a place. It had been replaced, and its old disk ran on. The ledger held a write with the new disk and one zone, before it had named that disk. The old one was still the heir, counted itself as the place, and took over with the other zone and the store.

**Fix.** An operator counts as a place only with the disk that the ledger names. That is not enough, since the new disk could hold its own naming. So the name is first struck, and the new one is written once two places have that.

The wrong guess is closed too: a holder that had restarted when it granted a seal stays in doubt for that takeover.

**Cost.** A new operator is an heir one beat later.

**Tests.** `TestOnlyOneDiskSpeaksForAnOperatorsPlace`, and a staged race in the seeds with its weakened rule.
