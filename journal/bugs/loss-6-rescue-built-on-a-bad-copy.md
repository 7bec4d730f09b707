# loss-6: `rescue` built on a wrong or unreadable database

**Found by** a model tester, with stock etcd's directories.

**How it showed.** With three equal logs, `rescue` took the first directory given. When that database lacked 20 revisions, they were lost. When it had a zeroed
page, the result made etcd panic, and the sound directories had been sealed.

**Cause.** The source was chosen by its log. Its database was neither read in full nor compared with the others.

**Fix.** `inspect` reads every database whole. One with a bad page does not count, and [copies that differ](../decisions/stock-directories.md#copies-that-differ) block the
verdict until a person leaves one out.

**Tests.** `TestCopiesThatDifferAreForAPersonToChoose` and `TestABadPageIsNeverRescued`.
