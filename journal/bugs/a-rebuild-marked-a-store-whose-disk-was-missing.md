# A rebuild of the ledger marked a store whose disk was missing

**Found by** a model tester of the operator's tools.

**How it showed.** The store's server was up with no disk during `ledger rebuild`. The empty place was marked, and a cluster that had lost its volumes was said to have no backup, even after the disk was back.

**Causes.** The rebuild doubted only the URL of the operator that made it. Another, whose URL was spelled differently, took the place for a new store.
And agents upload a few segments before they notice that a bucket's mark is gone. Those passed for a cluster, which is what lifts the doubt.

**Fix.** Once the ledger has been rebuilt, no operator marks a place unless it shows a snapshot or a record, which are written only under a mark. Asking for the mark before each segment would have added a listing to every upload.

**Cost.** A fleet whose ledger was ever rebuilt needs `requorum-store.txt` made by hand in a new store. The error says so.

**Tests.** `acceptance` `TestNoOperatorMarksAStoreWhoseDiskWasMissingForARebuild`, and `backup` `TestSegmentsAloneMakeNoStoreOfAPlace`.
