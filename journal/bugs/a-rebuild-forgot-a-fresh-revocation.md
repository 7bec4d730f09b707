# A rebuild forgot a fresh revocation

**Found by** a model tester of suspected losses. It had been stated as a limit.

**How it showed.** The ledger was lost a second after `revoke` had returned. After the rebuild, the revoked admin read a tenant's key.

**Cause.** A rebuild takes revocations from the machines, and those heard only with their next lease.

**Fix.** `revoke` tells every machine, and returns once two show it on their disks. It reads their lists instead of trusting the replies, which also covers a full disk, and an old agent that learns by its lease.

**Cost.** `revoke` takes 3 s longer while a machine is silent. With fewer than two in reach it exits 3 after 30 s, though the operators already refuse.

**Test.** `admin` `TestRevokeReturnsOnlyOnceMachinesHaveSavedIt`.
