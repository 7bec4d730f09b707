# An old cluster with new peer URLs is a stranger

**Open.** No data is lost.

**Found by** a model tester of adoptions, as a regression of [the check of an old cluster's peers](an-etcd-with-the-same-id-got-an-adoptions-calls.md).

**How it shows.** The old cluster lost its quorum, and a survivor was started at a new address with `--force-new-cluster`. A repeat of `adopt start` exited 3, moved clients' calls failed, and the cutover was put off. The only way on was an abort and a new start, after which clients need new certificates. Calls also failed once every old member had been given a new peer URL after an abort, and restarted.

**Cause.** An etcd must list a peer or a seat that is on record. Only the seat outlasts a move of all members, and both cases remove it. After an abort nothing brings the record's peers up to date.

**Why the check stays.** Without it another etcd with the same ID takes acknowledged writes, which a cutover then loses. The forced survivor lists just what such a one would: the same cluster ID, perhaps the same member ID, and an unknown peer URL.

**Not tried.** To go on listing the members after an abort, which would mend only the second case. To let a person vouch for the cluster, which needs a new option.

**Test.** `adopter` `TestAnOldClusterIsCalledThoughItHasOnlyNewPeerURLsAndNoSeat` is the expected failure.
