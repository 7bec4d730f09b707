# A rebuild of the ledger let a revoked admin back in

**Found by** a model tester of the clients.

**How it showed.** An admin was revoked, and then every disk of the ledger was lost. After `ledger rebuild` the operators took her certificate again, and
she fetched a client's certificate and read a tenant's keys.

**Cause.** The operators' list is in the ledger's settings, and a rebuild took those only from a disk that was left. Every agent still had the list.

**Fix.** A rebuild asks the agents, and keeps each name that two of them hold, or that the only one which answers does. Taking the lists later, with leases,
would have left her some seconds. Taking any one agent's word would let that agent shut a person out for good.

**What remains.** A revocation that no two machines in reach have heard of is lost with the ledger. They hear within a sixth of a lease.

**Test.** `ledger` `TestARebuildWithNoDiskKeepsTheRevocationsThatMachinesHold`.
