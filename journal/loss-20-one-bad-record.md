# loss-20: damage cost an override more than it had to

**Found by** the project's own disk tests, and admitted as a limit. One flipped byte in a log discarded all after it, and a database over 1 GiB was chosen unread.

**Cause.** The scan went past damage only at the start of the next segment, so in the newest one it stopped for good.

**Fix.** It now skips one bad record, by its length word or by its head, if that was a hard state or came before the end of what the database has applied. The volume is still `damaged`, and no evidence.

A large database is still not read before the plan. The rewrite now proves all its rows first, so a damaged one fails there and serves nothing. The next plan then offers the
volumes that this override gave up (see [loss-27](loss-27-what-an-override-is-built-on.md)), so the price is a second override.

**What can't be fixed.** Entries after a bad one that the database has yet to apply are lost. Applying them would leave a hole, and an override loses only a suffix.

**Test.** `etcddir` `TestABadRecordThatIsNotNeededCostsNoLaterEntry`. Two older tests expected the shorter log, and now expect the whole.
