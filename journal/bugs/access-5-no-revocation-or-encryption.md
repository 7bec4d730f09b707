# access-5: nothing could be revoked, and backups were in the clear

**Found by** the docs' own limits, and a model that tried the product as a new user.

**How it showed.** A leaked certificate worked until it ran out. Whoever could read the backup store had every tenant's data. The only way onto several hosts
gave each an admin's credentials.

**Cause.** None of the three had been built.

**Fix.** `revoke` and `machines remove` shut a holder out. `key=` in the store's URL [encrypts](../decisions/the-archive.md). [Plain hosts](../../docs/tasks/install-on-hosts.md) join with a
token that can do nothing else.

**Still open.** Encryption is off unless a key is named, and every agent has that key and the whole store. Each host of a simulated layout still has an admin's
credentials. `TestAnAgentReadsNoBackupOfAClusterThatIsElsewhere` and `TestAMachinesHostInALayoutHasNoAdminsCredentials` are the expected failures.

We looked at both again. Any agent may be given any cluster to restore, so narrowing it needs credentials and keys that an operator hands out for one cluster, which is a new feature.
Leaving the admin out of a machine's simulated host would break `up`, `env` and `drill` from any host, which the manual promises. It would protect nothing, since that host's relay needs an operator's certificate.

**Tests.** `TestAMembersCertificateIsRevokedWithItsMachineAndATenantsNotWithItsAdmin`, `TestAKeyEncryptsAndAWrongOneCondemnsNothing` and
`TestATokenEnrolsAndDoesNothingElse`.
