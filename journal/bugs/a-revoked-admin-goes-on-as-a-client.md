# A revoked admin went on as a client

**Found by** a model reviewer of the manual.

**How it showed.** An admin fetched a client's certificate with `env`, and was later revoked. `revoke` exited 0, and that certificate opened its cluster for up to 90 days more.

**Cause.** A client's certificate did not name who fetched it. The admin makes the key and hands it to the tenant, so the copy that the admin keeps and the one that the tenant uses are the same bytes. Nothing can end one and keep the other.

**Fix.** The certificate has a mark of its admin, in the field where a member's names its agent, which members of ddde32ba check too. The ledger notes each cluster that an admin has fetched one for. `revoke` shuts the admin out at once. If none of theirs is valid, it revokes the mark too. Otherwise it lists the clusters and exits 3, and `--with-clients` revokes the mark when the tenants have new certificates. So exit 0 means that the admin is out, and no tenant is cut off unasked. After a rebuild the notes may be lost, so it asks for 90 days.

The mark is a hash of the fleet and the name, in the form of a key's name. So the store keeps it for a lost site with no new format, and a namesake in the next fleet is not shut out.

| option | why not |
| --- | --- |
| Always revoke the mark | Seeing an admin off would stop every tenant that they had served |
| Refuse to do anything until told which | An admin whose key was stolen would keep it meanwhile |
| List the keys, and revoke each | Every lease carries the list, and it would gain thousands. A rebuild could lose some |

**Cost.** `env` reads the ledger once more, and writes it once a day for each cluster and admin. A script that revokes an admin may now see exit 3.

**Left open.** A certificate of an earlier release has no mark, and nothing else tells who holds it. The last of those ends 90 days after the upgrade. `pki` `TestAClientsCertificateOfAnEarlierReleaseGoesWithItsAdmin` is the expected failure.

**Tests.** `cli` `TestARevokedAdminCannotGoOnAsAClient` failed without the mark. `ledger` `TestARebuiltLedgerDoesNotClaimToListAllThatAnAdminFetched`.
