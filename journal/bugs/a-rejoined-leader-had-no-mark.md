# A rejoined leader had neither the first entry nor a mark

**Found by** a model tester of automatic recovery.

**How it showed.** In a cluster with under 100 entries and over 512 KiB written, two members rejoined after a hot recovery. Each panicked with `need non-empty snapshot` when it led and an empty member was added.

**Cause.** Entries had been shed from Raft's memory to the log's files, and the rejoin's new log did not have them. Raft then wants a snapshot, and etcd makes its first only after 100 entries.

**Fix.** Nothing is shed until there is a mark. That also covers a file that can't be read back. Making a mark at the rejoin would not have.

**Cost.** Up to 100 entries, or about 32 MB, stay in memory a little longer.

**Test.** `TestALeaderThatRejoinedBeforeItsFirstMarkFillsAnEmptyMember`.
