# A compaction excused a key that the members had lost

- **Found by** the design of [the last right copy](../decisions/the-last-right-copy.md), which admitted it.
- **How it showed.** The members lack a row that a retired volume has, and the tenant compacts. The copies pass for alike, and the right one is deleted.
- **Cause.** The comparison knows no keys, so any row at or before a compaction may have been overwritten.
- **Fix, in part.** A row that is current at the old copy's end outlives every compaction up to that end. If the members' compaction is in that range, and the old copy has not had it,
  its agent reads the keys and lists the current rows, and the members must have each. A tenant that compacts to a revision some minutes old is usually in that range.
- **Cost.** A second read of such a volume, with a hash of each key in memory. A member that is sent a snapshot does not make it, since that would hold up Raft.
- **Still open.** A compaction past the old copy's end, and leases. Take a history that writes a key and deletes it after the old copy's end, and one that loses it. Once both are compacted,
  the members' rows are the same, so no comparison of the two databases can tell them apart. A lost lease and one that ran out are alike in the same way, with no compaction at all. It takes
  every entry in between, or a running sum of them, and that page says why neither is at hand. Comparing leases at equal entries was dropped: each round of the gate makes an entry, so an old copy is never at the members'.
- **Tests.** `sums` `TestACompactionBeforeAnOldCopysEndExcusesNoCurrentKey`. `TestEveryCompactionUpToAnOldCopysEndKeepsItsCurrentRows` looks for false alarms on etcd's own store.
  `TestAnOldCopyShowsWhatTheMembersLost` stays an expected failure.
