# The backup store holds the ledger's floor

**Found by** the seeded simulation, and left open by [the attempt with a majority of holders](../bugs/an-old-copy-and-a-majority-of-holders.md).

**How it showed.** The ledger recorded an opening while its holders were away. Every replica was put back from a copy without it, and the holders then confirmed the copy.

**Cause.** Only machines remembered how far the ledger had come. That entry proves that they can't be enough where a site must outlive either of two zones. The proof assumes that nothing else outlives both, and the backup store does.

**Fix.** Each operator keeps a floor in the store, under its own name, and raises it after each generation, opening, release or order. A replica that starts reads them all before it answers,
and one that it lacks stops the ledger. A store that could not be read is tried again, and no floor is replaced unread. A decision that two machines have heard of does not wait for the store.
One that they missed waits until the store has it or has failed.

The store never confirms, so the rule for machines is as it was. Its word alone is enough to stop, since a replica wrote it with a checksum, and the worst that a wrong one costs is a rebuild.

**Cost.** At most four small writes a second from each operator while decisions are made, and none at rest. A start of all replicas waits up to 3 s for a store that hangs.
A whole fleet that is put back from a copy, without its store, now needs a rebuild.

**Not tried in code.** Asking each cluster's own machines before its irreversible steps. A recovery already reads a majority's evidence, whose marks hold a record that is old. The case that is left is
the one where those who know are away, and a recovery that waited for them would be none.

**What remained,** until [places](places.md) were counted. The store and the machines both miss the decision, or are both away when the copy starts. The ledger and all that it reaches then hold just what they would after a plain restart. So the only rule that closes this
stops every recovery while the store and one zone are down together.

**Tests.** `TestAnOldCopyIsNoticedThoughNoMachineHeardOfWhatItLacks` is a plain test now, in a bed that has a store, as every fleet does. `TestAStoreThatIsLateStillStopsAnOldCopy`, and `TestAnOldCopyThatOnlyTheStoreShowsIsStopped` on real processes.
`TestAnOldCopyIsNoticedThoughNeitherMachineNorStoreHeard` is an expected failure.

**The fix had a bug,** which a model tester of it found. With a store that took 0.7 s a request, the 3 s limit ended every reading, and an old copy passed with no word. A reading that nothing waits for now has no such limit.
`TestAStoreThatIsSlowStillStopsAnOldCopy` shows it. Until that reading ends, the copy runs as if the store were away.
