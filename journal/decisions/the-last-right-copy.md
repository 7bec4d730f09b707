# The last right copy

**Problem.** In run 302 of the [check from outside](independent-check.md), two copies were wrong alike with sums to match. The third was cut off,
and was replaced within 0.3 s by a copy of the wrong leader. All three then agreed, the cluster was `Healthy`, and the right volume was deleted when it came back.
A snapshot could do the same to a follower that had fallen behind. Comparing members proves nothing about a copy that is no longer one.

The old copy is at an entry that the members passed long ago, and the tenant may have compacted since.

| option | |
| --- | --- |
| Compare the running sum of all writes at the old copy's entry | Members keep it for 4,096 changes, and in memory. Worse, a copy that is adopted begins a new sum, and that is just how the two were made wrong |
| etcd's hash at the old copy's revision | Both must have compacted alike. Kubernetes compacts every five minutes |
| Replay the archive onto the old copy | It reads the store and two whole databases for each retired volume, and fails at any gap |
| Keep every volume that was never compared | Each zone loss would leave thousands, and nobody would look at them |
| **Compare the rows' checksums** | Chosen. A row never changes, so every row that the cluster still has from before the old copy's end must be in the old copy. Members hold the checksums in memory already |

A row that one copy lacks is a difference unless a compaction explains it: that copy has compacted past the row, and the other has not
finished as late a compaction. The rule is the same both ways, and needs no key. It costs one read of the old database, and 16 bytes a row on the wire.
A test plays 40 random histories on etcd's own store, with compactions cut short and restarts, and finds no false alarm.

What it can't see is a key that the members lack, once the tenant has compacted past it: nothing is left to say whether it was deleted.

Nothing of this is in a hot recovery. The read takes no lock, so a recovery that wants the volume as its base does not wait for it.

## Wrong guesses

- The first version deleted a volume that could not be read for a minute. A failure to read is no finding, so it is now kept.
- A volume that took part in an abandoned generation may have applied entries that the cluster never kept. Its difference counts only if its generation
  opened, or its last entry is in the origin's log.
- A retired volume with a damaged log and a sound database was found to differ, and then could not be chosen (seed 955). An override may now take it.

## Not built: comparing a restarted member before it serves

A copy that passes its sums is no more likely to be wrong after a restart than before it. To hold it back would keep the last spare voter, or a
cluster that has just restarted whole, waiting for another member that may be no better. It is compared within seconds, as every copy is.
