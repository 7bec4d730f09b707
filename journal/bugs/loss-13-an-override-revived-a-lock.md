# loss-13: an override revived a released lock

**Found by** a model tester of real applications.

**How it showed.** A Patroni pair switched over in writes that an override then gave up. The former primary found its leader key again, and for a time both took
writes.

**Cause.** The override restored leases with their keys, as a lossless recovery does.

**Fix.** It revokes leases of up to 60 s, and stays shut until the longest of them would have ended. `plan` lists the keys of longer ones, which still come
back. See [locks come back](../decisions/what-an-override-waits-for.md#locks-come-back).

**Cost.** An override of a cluster with leases opens up to 66 s later.

**Tests.** `TestAnOverrideRevokesALockAndOpensOnlyWhenItsHolderHasLostIt`, `TestAnOverrideRevokesTheShortLeasesThatAPlanCounted` and
`TestTheGatesWaitForTheHoldersOfRevokedLeases`.
