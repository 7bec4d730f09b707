# A new leader of the ledger cancelled an override

**Found by** the model that fixed [a short outage of the store](a-short-outage-of-the-store-cancelled-an-override.md), as what that left.

**How it showed.** After a rebuild, an override waited out the lease. The store went away, and the ledger's leader restarted. The override lapsed.

**Cause.** What had been read of the store was in the old leader's memory. The new one found the store unread, which changed the plan.

**Fix.** An override in the running ledger shows that this ledger has read the store. So a survey without the store compares only the volumes with the plan that was accepted. The override can't open until the store is back, and is judged by all of it then. One that a lost ledger had accepted still lapses, since that ledger may have used its generation.

**Cost.** None.

**Tests.** `restate` `TestAnAcceptedOverrideStandsWhileTheStoreIsAway`. The blow "ledger lost twice, with the first rebuild's override left" catches the weakened form that keeps a lost ledger's override too.
