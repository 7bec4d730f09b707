# Going back opens a cluster that is behind its store

**Open.** Found by a model tester of the operator's tools.

**How it showed.** A clone claimed a store that had 25 later writes, and its cluster was blocked. The fleet then went back to ddde32ba. Once two operators were old, the cluster served without those writes, and nothing was on record.

**Cause.** The block is stored as `Unproved`. To ddde32ba that only awaits a survey of the volumes, which proves it. That release never compares a cluster with its store, so it would have served the same clone from the start.

**What I weighed,** by reading that release. None was built.

| what to store | why not |
| --- | --- |
| A field that ddde32ba does not know | Its operators then stop altogether, and no other cluster is recovered |
| A pause beside the block | It does hold the survey back, but only until it ends, and it holds back the restore that is the cure |
| Another kind of block | Each is judged afresh from the volumes, and those are sound |

**What was done.** The changelog's steps for going back begin with this, and it is a known issue. `acceptance` `TestGoingBackOpensNoClusterThatIsBehindItsStore` is the expected failure, and runs that release's operator. The blocks of a cluster that the store calls deleted, or that a namesake contests, are stored the same way, and were not tried.
