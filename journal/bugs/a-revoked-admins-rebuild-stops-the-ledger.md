# A revoked admin's rebuild stops the ledger

This bug is open. It is what [the check of orders](an-operator-that-was-away-took-a-revoked-admins-orders.md) leaves.

**Found by** a model tester of that fix.

**How it shows.** One operator's host is cut off, and an admin is revoked. On that host she runs `ledger rebuild` with a false `--confirm-stopped`. When the network heals, the other two replicas learn of its seal and stop, until another admin rebuilds. Clusters go on serving.

**Cause.** A rebuild asks only the machines in reach who was revoked, and goes ahead if none answers. The other replicas obey a seal whoever ordered it.

Neither of these has been tried:

| option | what it needs |
| --- | --- |
| Refuse a rebuild that hears neither most operators nor two machines | A lone operator could then not rebuild while the machines are off. Every test of a rebuild must be run against it. It does not help if two machines were cut off with the operator |
| A replica ignores the seal of someone whom it knows to be revoked | The rebuild may have finished, and two ledgers would then run. That changes a safety rule |

The first is the one to try.

**Test.** `ledger` `TestAnAdminCannotRebuildWhereNobodyHasHeardOfTheirRevocation` is the expected failure. It shows the rebuild, and not the stop of the others.
