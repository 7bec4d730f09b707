# `salvage` left out the entries past a damaged one

- **Found by** the fix of [loss-20](loss-20-one-bad-record.md), which admitted it.
- **How it showed.** The only survivor's log had a bad entry that its database had yet to apply. The override kept what came before. The later entries were intact in
  `member.before-ID`, but `salvage` never read a source, and the agent deleted that directory after 7 days. For a lone voter it could even exit 0.
- **Cause.** Every reader of a log stopped at the first hole. And the number of voters that a salvage can do without was never below zero, so an unsound lone voter counted as read.
- **Fix.** The record names an unsound source. If the sound copies can't show every write, `salvage` goes on with each damaged log's *remnants*: the entries that pass their
  checksums and were not overwritten. It names the holes and exits 3. Data that was set aside stays while it has remnants.
- **What can't be fixed.** The override still loses them. A later transaction may depend on the missing entry, so applying them would make a history that never was.
- **Limits.** Each checksum continues the one before, so the first record after a long hole can't be checked, and is named as missing. Damaged logs are read in turn, and one does not
  fill another's holes: `--volume` reads each alone. A source's remnants go with its volume, if that is later replaced.
- **Cost.** A field in the record. The damaged data can take its room on the volume for good.
- **Tests.** `acceptance` `TestSalvagePrintsWhatTheSourceHadPastItsDamage`, `etcddir/remnants_test.go`, `admin` `TestAnUnsoundSourceIsNeededUnlessTheOthersShowEveryWrite`.
