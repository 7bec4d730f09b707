# An agent's second restart forgot that a file was damaged

**Found by** a model that read the fix for hang-19.

**How it showed.** `seals.json` was damaged, and the agent restarted twice. When the member was killed, the agent restarted it with no permit, and no seals to check it against.
An agent whose `ledger.json` was damaged vouched for any ledger at once after its second restart.

**Cause.** The damaged file was renamed, and only the process remembered why.

**Fix.** An empty `NAME.lost` is made before the rename. It is removed once no member runs that was inherited since, or once the ledger's floor has been raised and saved.

**Tests.** `agent` `TestAnAgentRemembersTheLossUntilItsMembersHavePermits` and `TestStateIsMigratedAndKnowsItsOwner`.
