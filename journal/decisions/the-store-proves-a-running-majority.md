# The store and a running majority rule out a later generation

**Problem.** A rebuild of the ledger blocked every cluster with two volumes unread or blank, since an override opens on two. That hit sound clusters in two ways.

- Three voters of five ran, and two machines were away. The cluster acknowledged 32 writes over 12 s while `list` called it `Blocked`, and then shut though it had its quorum.
- A cluster was growing by two, and both new volumes were still blank. It served, and was never repaired.

| option | verdict |
| --- | --- |
| Believe a record that lists the blank volumes as new | The record may be old, and a wiped volume is blank too |
| Give an unproved cluster leases while it has a quorum | The majority that an override gave up has a quorum too. It would be a second writer |
| **Ask the store** | Chosen. An override is now in the store before it opens, on every platform |

**The argument.** A later generation begins with either an override or a sealed majority. If a majority's volumes are read and unsealed, it was not the second. If the store has the cluster's record and that shows no later opening,
it was not the first. So the cluster is proved, however many of its other volumes are missing, and it keeps its leases and is repaired.

**Mirrors don't count here.** My first rule took an unsealed mirror's word, as the rule for one missing volume does. Seeds 132 and 143 of `ledger goes back with the keepers' disks` broke it at once: the seals had been on mirrors, the keepers went back,
and the later generation's volumes were away. So enough voters *with no mirror* must be unsealed to meet every majority. The exception is a cluster whose voters are all read and whose other volumes are blank or destroyed. If a later generation was on those, no copy of it is left.

The store must *have* the record, since one that was emptied shows no override either. My first try failed the five-voter case for that reason: a local fleet stored a record only with its first backup. It is now stored when the cluster first opens.

**What must remain.** While the store is unread, or the voters in reach are mirrored, the three voters look just as they would had a later generation opened on the other two. So that cluster gets no new lease, and goes on by itself when enough can be read.
Until its leases end it still serves, and is then listed as `Degraded` and not as `Blocked`.

**Tests.** `restate` `TestARebuildDuringAGrowthByTwoBlocksNothing`, which was an expected failure, and `TestTwoMissingVolumesAreNoDoubtOnlyIfTheStoreAndAMajorityRuleOutALaterGeneration`.
