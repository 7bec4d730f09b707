# Many grants of missing leases stalled a replay

**Found by** a model tester, as a lead on [an earlier fix](a-missing-lease-was-granted-again.md).

**How it showed.** With 5,000 imported keys under 100 missing leases, granting them all read 500,000 rows, in 1.9 s on a loaded machine. By arithmetic a million keys and 1,000 grants take an hour,
in a restore or a rebuild, and in every member's applier. That size was not run.

**Cause.** Each such grant read every key.

**Fix.** The first notes the keys of all the missing leases, and each grant reads only its own again, since they may have been put since. No put can name a missing lease, so the note holds until the database is loaded anew.

**Cost.** Those keys stay in memory until then. The first grant still reads every key.

**Test.** `orphans` `TestManyGrantsOfMissingLeasesReadTheKeysOnce`, which failed before.
