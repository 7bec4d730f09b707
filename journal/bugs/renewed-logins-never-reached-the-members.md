# Renewed logins never reached the members

**Found by** a model tester of the clients, as a lead.

**How it showed.** `adopt start` was repeated with a user's renewed certificate in `--logins`, and exited 0. Once the old cluster no longer took the first one, and a connection was made again, that user's calls at the new address hung.

**Cause.** A member asked only for the keys that it lacked, and kept each user's first client of the old cluster.

**Fix.** The operator sends a sum of its logins, and a member asks again for any keys that came under another sum. Its clients of the old cluster are by user and certificate. Keys are replaced and never removed, since a call that lost its keys on the way would be dialled with the fleet's own certificate. So a repeat that leaves a user out takes nothing away from a member that runs.

**Tests.** `oldetcd` `TestARelayTakesAUsersRenewedCertificate`, which failed without either half, and `adopter` `TestMembersLearnThatTheLoginsHaveChanged`, which failed both with no sum in the request and with no second try for a member of an earlier release. A fleet with a stock etcd that stopped trusting the first certificate showed the hang before, and not after.

**Cost.** A member of an earlier release refuses the sum, is told again without it, and keeps its first keys until it restarts. The connections of a replaced certificate stay until the cutover.
