# A revoked admin's rebuild stopped the ledger

It is what [the check of orders](an-operator-that-was-away-took-a-revoked-admins-orders.md) left.

**Found by** a model tester of that fix.

**How it showed.** One operator's host was cut off, and an admin was revoked. On that host she ran `ledger rebuild` with a false `--confirm-stopped`. When the network healed, the other two replicas learnt of its seal and stopped, until another admin rebuilt. Clusters went on serving.

**Cause.** A rebuild asked only the machines in reach who was revoked, and went ahead if none answered. The other replicas obey a seal whoever ordered it.

**Fix.** The backup store lists the revoked admins. While most operators are absent, a rebuild reads that list before it seals anything, and is refused if it can't. Each name there comes from the authority's key, so no machine can shut an admin out. An empty store with no mark will do, since one is claimed only after a rebuild.

| not chosen | why |
| --- | --- |
| Require two machines, or most of them | A zone that is cut off has two. One that outlives the other two has only a third, and must be able to rebuild |
| A replica ignores the seal of someone whom it knows to be revoked | A rebuild that has finished has raised its own zone's floors, and those stop the old ledger too. To ignore both would leave two ledgers running |

**Cost.** While most operators and the store are all away, the ledger can't be rebuilt. Such a ledger could not have repaired any cluster. Operators that are started on empty disks count.

**What remains.** The store may lack the revocation: it was down then and no operator's round of 30 s has told it since, it was emptied, it is a mount that is missing, or an earlier release runs the operators. `revoke` does not fail for the store, since it is urgent.

**Tests.** `ledger` `TestARevokedAdminCannotEndTheLedgerAtAnOperatorThatIsCutOff` and `TestALoneOperatorIsRebuiltByAnotherAdminAndOnAnEmptyStore`. `TestAnAdminCannotRebuildWhereNobodyHasHeardOfTheirRevocation` is the expected failure for what remains.
