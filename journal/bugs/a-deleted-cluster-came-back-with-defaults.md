# A deleted cluster was restored with the default size and tuning

**Found by** a model tester of backups and restores.

**How it showed.** Five members with a quota of 64 GiB came back as three with the defaults.

**Cause.** The spec came from the live record of that name, which is gone or a namesake's.

**Fix.** It comes from the copy of that UID's record in the store.

**Test.** `TestADeletedClusterComesBackWithItsSpecAndItsLastLeases`.
