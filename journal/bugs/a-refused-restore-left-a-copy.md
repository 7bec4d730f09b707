# A refused restore left a copy

**Found by** a model tester of backups.

**How it showed.** `restore --as` was refused for lack of room. After `delete` and `erase`, the store still had all of the tenant's values under the other name, and no command listed them.

**Cause.** The result is uploaded before the new cluster is applied, and only the names of running clusters were swept.

**Fix.** A restore or import that is refused deletes its upload, unless a record names it. After any other error it may yet come on record, so it stays, and `backups --all` lists it as `unused`, with the command that erases it.

**Test.** `acceptance` `TestARefusedRestoreLeavesNoCopy`.
