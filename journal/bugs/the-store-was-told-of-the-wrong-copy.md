# The store was told that a later source was the copy that was kept

**Found by** a model tester of [the withdrawal of snapshots](a-snapshot-of-a-wrong-copy-stayed-on-offer.md).

**How it showed.** A person kept a copy, and that failed before its generation opened. The cluster opened on a new volume that had been made from it. The store's note named the new
volume, which had vouched for nothing. So a sound snapshot was withdrawn, if the kept copy had vouched for it and some voter had not.

**Cause.** The note took the source of the generation that opens, and not of the override.

**Fix.** The record of the loss names the copy that its log is from. A second override changes that only if it goes back to another of the old copies.

**Not chosen.** Finding it in the certificates, which a rebuild of the ledger loses.

**Cost.** One more field in the record, `chosen`, only after a dispute.

**Test.** `backup` `TestTheCopyThatWasKeptVouchesThoughAnotherOpensInItsPlace`, which failed without the fix. On real processes, with the kept copy killed while its generation waited for a lease, the note named the new volume before the fix and the kept one after.
