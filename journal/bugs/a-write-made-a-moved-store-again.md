# A write made a moved store again

**Found by** CI, and by a model tester of suspected losses.

**How it showed.** `TestCertificatesRenewThemselvesWithNoQuorum` moves the store away, and once could not move it back: "file exists". The tester unmounted a store between a snapshot and its record. `backup` exited 0, with the record under the bare mount point.

**Cause.** Every write but the ledger's made all the folders of its path, the store's own too. The mark was looked at by some callers, some time before. The simulated store had the same fault in code of its own, with a far wider window: it passes for a bucket, so a segment is sent to it with no look at the mark at all.

**Fix.** Both make folders with one function, which makes the store's directory only for a first mark or a claim. A write to a directory looks at the mark itself, before it makes the file and before it names it.

**Wrong guesses.** An audit blamed the directory's code for the test, which runs on the simulated store. Mending only that would have left the test failing. An earlier fix covered only the ledger's objects, since those were the ones that had been seen.

**Dropped.** Writing through an `os.Root`. It closes the window too, but refuses a store whose folders are links to other disks.

**Cost.** Three more `stat` calls for each object in a directory.

**Tests.** `sim/store` `TestOnlyAClaimMakesAMovedStoreAgain`, and `backup` `TestNothingIsWrittenWhereAStoreWas`.
