# A missing mount passed for the store's answer

**Found by** a model tester of [the guard against a revoked admin's rebuild](a-revoked-admins-rebuild-stops-the-ledger.md).

**How it showed.** One zone missed a revocation, the others went silent, and the store's mount was missing. The revoked admin's rebuild exited 0.

**Cause.** The guard needs no mark, and a directory that is empty or absent lists no revoked admin.

**Fix.** The rebuild is refused if the directory is absent, or if `/etc/fstab` names a mount for it that is missing.

**What remains.** An empty mount point that fstab does not name. It is just what a person puts in place of a store that is lost for good.

**Not chosen.** To need the mark. `store claim` needs most operators, so a zone that outlives both the others and the store would have no way through. A mark that is made by hand would also end the wait for a claim, and a revoked admin who can reach the host could make one.

**Tests.** `backup` `TestAMissingDirectoryDoesNotSayThatNobodyIsRevoked`. `TestAnEmptyMountPointDoesNotSayThatNobodyIsRevoked` is the expected failure.
