# A deletion returned before it was kept

**Found by** a model that fixed [a rebuild without the store](a-rebuild-went-on-without-the-store.md), as what that left.

**How it showed.** A paused cluster was deleted, and every operator's disk was lost as the command returned. After the rebuild the cluster served again.

**Cause.** Only a round, every half second, told the store or the machines of the order.

**Fix.** The call tells the store before it returns, or two machines if the store has not taken it in 2 s. If neither does, the command exits 3, and says that the deletion goes on and should be repeated.

The test found a second gap. A rebuild did not look for the order if the store had only the cluster's archive, as it may in a local fleet. It now does.

**Not chosen.** To tell the machines first. They would then keep a note of every deletion, and those of release ddde32ba take none.

**Cost.** One small write to the store for each deletion, and 2 s if the store hangs. While the store is down and the agents are of release ddde32ba, `delete --no-backup` exits 3.

**What remains.** A cluster that has never opened has no data, and nobody is told. A fleet with too few machines to hold the ledger's floor has only the store.

**Tests.** `admin` `TestADeletionIsInTheStoreWhenItReturns`, and the store's contract in `backup`. On real processes the case was run with the store up and down.
