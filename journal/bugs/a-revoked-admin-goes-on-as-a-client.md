# A revoked admin goes on as a client

**Found by** a model reviewer of the manual. It is open.

**How it shows.** An admin fetches a client's certificate with `env`, and is later revoked. That certificate opens its cluster until it ends, up to 90 days later. It can't be renewed.

**Cause.** A client's certificate does not name who fetched it. The admin makes the key and hands it to the tenant, so the copy that the admin keeps and the one that the tenant uses are the same bytes.

| option | why it was not built |
| --- | --- |
| Name the admin in the certificate, as a member's names its agent | It is one line, and members already check that name. But revoking an admin who has left would cut off every tenant that they had served, and `revoke` could not say which |
| The same, with `revoke` listing them and asking first | The ledger has no list of issued certificates. Only each operator's log has them |
| The tenant makes the key | An admin may still fetch a certificate for a key of their own |

The second is the fix to try. It would not reach certificates that are already out.

**Test.** `pki` `TestARevokedAdminCannotGoOnAsAClient` is an expected failure. A fix must also change `TestAMembersCertificateIsRevokedWithItsMachineAndATenantsNotWithItsAdmin`, which guards tenants against the first option.
