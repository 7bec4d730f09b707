# access-4: certificates had no end, and left no trace

**Found by** a model that tried the product as a new user, and a model reviewer of who may call what.

**How it showed.** An admin's certificate renewed itself for as long as it was used, and could not be revoked. Nothing logged who had been given one. `delete`
did not say that the tenant's data stayed in the store.

**Cause.** Renewal asked only for a valid certificate, and there was no list of revoked ones.

**Fix.** An admin's renews itself for a year. `revoke` shuts a holder out, each certificate that is issued is logged, and `delete` prints the `erase` that
removes the backups. Open connections have [their own entry](access-4-an-expired-certificate.md).

**Tests.** `TestOnlyAnAdminsCertificateStopsRenewingItselfAfterAYear` and `TestAMembersCertificateIsRevokedWithItsMachineAndATenantsNotWithItsAdmin`.
`TestAnAgentReachesOnlyTheMembersOnItsMachine` checks the log's line for a member.
