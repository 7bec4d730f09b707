# access-5: nothing could be revoked, and backups were in the clear

**Found by** the docs' own limits, and a model that tried the product as a new user.

**How it showed.** A leaked certificate worked until it ran out. Whoever could read the backup store had every tenant's data. The only way onto several hosts
gave each an admin's credentials.

**Cause.** None of the three had been built.

**Fix.** `revoke` and `machines remove` shut a holder out. `key=` in the store's URL [encrypts](the-archive.md). [Plain hosts](../docs/hosts.md) join with a
token that can do nothing else.

**Still open.** Encryption is off unless a key is named, and every agent has that key and the whole store. Each host of a simulated layout still has an admin's
credentials.

**Tests.** `TestAMembersCertificateIsRevokedWithItsMachineAndATenantsNotWithItsAdmin`, `TestAKeyEncryptsAndAWrongOneCondemnsNothing` and
`TestATokenEnrolsAndDoesNothingElse`.
