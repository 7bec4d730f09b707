# loss-20: damage cost an override more than it had to

**Found by** the project's own disk tests, and admitted as a limit. One flipped byte in a log discarded all after it, and a database over 1 GiB was chosen unread.

**Cause.** The scan went past damage only at the start of the next segment, so in the newest one it stopped for good.

**Fix.** It now skips one bad record, by its length word or by its head, if that was a hard state or came before the end of what the database has applied. The volume is still `damaged`, and no evidence.

A large database was not read because testimony must come within 10 s. It is now read in the background, and thorough testimony is refused as busy until then. The agent says that it is
reading, and the planner waits for as long as it does. Only dropping the limit would have been worse: the slow volume would have been `unchecked`, and passed over for a backup.

**Cost.** A cluster with a large database shows as blocked, and has a plan, only when that has been read. A seal for an ordinary recovery does not wait for the reading.

**What can't be fixed.** Entries after a bad one that the database has yet to apply are lost. Applying them would leave a hole, and an override loses only a suffix.

**Test.** `etcddir` `TestABadRecordThatIsNotNeededCostsNoLaterEntry`. Two older tests expected the shorter log, and now expect the whole. `agent` `TestThoroughTestimonyCoversALargeDatabase` (a sparse file of 2 GiB), and `plan` `TestRule10NoPlanPassesOverADatabaseThatIsStillBeingRead`.
