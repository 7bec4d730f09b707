# A rebuild took a lapsed override for opened

**Found by** a model that reviewed the limits.

**How it showed.** The store is told of an override before it opens. If it then lapsed, or had merely yet to open, and the ledger was lost, a rebuild opened it beside the majority that had returned.

**Cause.** [The store's word counted as an opening](a-rebuild-opened-an-override-beside-a-majority.md), since a lapse might take back revisions that clients had seen. Both choices were guesses.

A second fault was found by reading. The first survey doubted that word while the old voters were unread, but the next took the record that the first had made for a witness, and lifted the block.

**Fix.** The cluster is blocked if no volume, backup or archive shows the opening, and a volume or mirror from before it is in reach. A record that a rebuild made is a witness only of the openings that it lists, and it leaves that one out.

**Cost.** A person must give the override again, even if it had opened a moment before the ledger was lost. That goes on from the override's history, and `salvage` prints the majority's writes. No order chooses the majority instead.

**Tests.** `restate` `TestARebuildTakesNoLapsedOverrideForOpened` and `TestAnOpeningThatOnlyTheStoreKnowsOfProvesNothingWhileTheOldVotersAreUnread`, and the blow "ledger lost once the store is told of an opening", with a weakened form under rule 16.
