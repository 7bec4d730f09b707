# A claim succeeded while a cluster served

**Found by** a model fixer, who read the claim against its own advice: send no clients until it exits 0.

**How it showed.** In tests of the operator, `store claim` succeeded in two cases where a copy could still serve without its original's writes:

- The cluster was blocked and not paused, and its agents did not answer. So a second claim always succeeded, once the first had recorded the block.
- The leader's agent answered the flush and compared nothing. One of ddde32ba does that, and so does one with no archive that can't list the store, or whose member has just stopped leading.

By the code, a claim also went by a cache that had been loaded once, though the ledger might since have lost its quorum.

**Cause.** The claim took the absence of an error for the result. A block on record stops no member, and a flush is no comparison.

**Fix.** For each cluster that another installation may have added to, the claim now reads the record afresh and wants one of two facts. Either it has itself sealed every member, or the store shows no doubt about its last entry. Otherwise it goes on asking, shuts the cluster, and exits 3. It lists the clusters only after a read from the ledger's quorum.

**Cost.** While a blocked cluster has a machine that does not answer, each claim takes 20 s and exits 3, until that cluster's history is chosen. A sound copy whose agents are of ddde32ba is shut until they are upgraded, or it gets an override.

**Tests.** `operator` `TestAClaimFailsWhileABlockedClusterMayStillServe` and `TestAClaimTakesNoFlushForAComparison`. Both failed first. The read from the quorum has no test of its own.

## Why a claim can't stop what it can't reach

Voters that reach each other serve with no operator and no store, so that an outage of either stops no cluster. Take a copy whose machines reach only each other and their clients. What they receive is the same whether or not someone has just claimed the store. So they serve in both cases or in neither, and neither means that every cluster stops with its operators. No claim can change that, and the most that it can do is to exit 3.

That proof does not cover two narrower cases. These ways were read against the code, and not built:

| case | way | why not |
| --- | --- | --- |
| The agents are dead, and the members answer | Raise etcd's alarm through a member | It takes a quorum and marks the cluster as disputed, so a sound one could not be freed by its sealed logs |
| The same | A new call that stops a member | Only an agent makes a seal durable, so the member would be started again. No earlier release has the call |
| The ledger is down, and the agents answer | Seal only what is shown to differ, going by the agents' reports | [A seal with no record](a-claim-left-open-what-it-could-not-compare.md) makes the ledger look old when it returns. That is harmless only for a cluster that is shown to differ, so those that can't be compared would still serve. It also takes a second form of the comparison, with no record to name the members |

`TestAClaimStopsAClusterWhoseAgentsItCannotReach` and `TestAClaimShutsAClusterThoughTheLedgerIsDown` stay expected failures.
