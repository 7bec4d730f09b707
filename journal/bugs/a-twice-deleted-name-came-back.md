# A deleted cluster came back once its namesake was deleted too

**Found by** a model tester of [the fix to namesakes](a-rebuild-revived-a-deleted-namesake.md).

**How it showed.** A cluster was deleted while the store was down, made again, and deleted again. After a rebuild of the ledger the first one was on record, from its old record in the store or a volume that it had left.

**Cause.** All that belongs to a deleted cluster was left out before the clusters of a name were ranked. So the later one's ticket, which proves that the earlier had gone, was never compared.

**Fix.** The record that a deletion leaves in the store now counts. A cluster is taken for deleted if the ledger that last knew it made that one afterwards, and fewer than two of its volumes are unread:
it could have been revived on two. It is noted as deleted, and its record is removed if it has one, as when the store returns after the rebuild. So is a record with no UID, once its volumes turn out to be a deleted cluster's.
A volume with no tag is now matched to a deleted cluster by its manifest. Before, what a cluster of release 2d3517c had left came back though the ledger knew of its deletion.

**Tried and left.** Marking the record as being deleted needs no new way to remove one. But it would destroy volumes on an inference, and these are only left alone.

**Tests.** `restate` `TestWhatAClusterLeftDoesNotReturnOnceItsNamesakeIsDeletedToo` and `TestADeletedNamesakeBuriesNoClusterThatMayHaveServedSince`,
`ledger` `TestARecordGoesWhenALaterNamesakeShowsToHaveBeenDeletedToo`, and `acceptance` `TestNothingReturnsOfTwoNamesakesThatWereBothDeleted`.
