# A rebuild forgets a lost fleet's authority

This bug is open, and has no test yet.

**Found by** a model tester of the operator's tools, and one of the clients.

**How it shows.** A site is restored with `--authority`, and its ledger is later rebuilt with no disk. The old clients then fail TLS at each new member, while the cluster is `Healthy`.

**Cause.** `Settings.LostFleet` is only in the ledger. Without it, members' certificates are issued with no chain to the old authority.

**To try.** Keep it in the store, where a rebuild reads it.
