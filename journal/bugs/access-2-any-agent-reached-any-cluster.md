# access-2: any agent reached any cluster

**Found by** a model reviewer of the ledger's recovery.

**How it showed.** With the certificate of a machine that had none of a cluster's members, one could read its database and extend its lease. One report of an
invented member stopped the ledger.

**Cause.** Calls checked the caller's role, and not its machine. A single report was proof that the ledger was old.

**Fix.** A member admits only its own machine's agent, and [a report counts only for that machine's volumes](../decisions/namesakes.md). One machine's word holds one
cluster, and [it takes two to stop the ledger](../decisions/what-a-rebuild-may-assume.md).

**Tests.** `TestAnAgentReachesOnlyTheMembersOnItsMachine`, `TestAMachineSpeaksOnlyForItsOwnVolumes` and `TestOneAgentsWordStopsOnlyItsCluster`.
