# The console kept a healthy cluster as down, and promised too much

**Found by** a model that watched the console through zones' revivals.

**How it showed.** Once in about 20 revivals a healthy cluster stayed "still down". The page promised full size while clusters were blocked or paused, and said nothing of a cluster's pause.

**Cause.** It kept a history until the cluster's latest outage had another date. The agents can date its end while the record still has the cluster down. The estimate counted paused clusters, and the page lacked the words with which `status` leaves blocked ones out.

**Fix.** A history with an open outage is read again once the cluster has a quorum. The estimate leaves paused clusters out, and the page has the words of `status`. It lists paused clusters, and marks them on the map. Their state is still called `Recovering`, as in `list`.

**Tests.** `cli` `TestTheConsoleKeepsNoHealthyClusterAsDown`, and `admin` `TestTimeLeftLeavesOutPausedClusters`.
