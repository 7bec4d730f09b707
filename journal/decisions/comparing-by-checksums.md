# Comparing by checksums, and scrubbing apart

**Problem.** After every recovery or change of members, and every 6 hours, an operator had each voter hash its keys. That read the rows in the order of their keys, which is random on disk. At 2 GB it took 672,000 reads from a cold cache, and 1.9 million with a short one. Any compaction meanwhile voided it, and kube-apiserver compacts every 5 minutes. Spare volumes are deleted only after a pass, so such a cluster would have kept them for good.

One call did two jobs. It showed that the copies are alike, and that each is sound on its disk. A member already has a checksum of every row in memory, which is enough for the first job and says nothing about the second.

**Options.**

| option | why not, or result |
| --- | --- |
| Compare the checksums, and delete on that | A source with a rotten row that nobody has read would pass, and the last sound copy would go |
| Compare the checksums, and scrub within the call | An operator runs two at a time. By arithmetic, 4,000 clusters at 50 s each take nine hours, while nearly every disk idles |
| Keep a second list, of scrubbed members, in the record | An operator of release 0.1 deletes on the first list alone, and each scrub would cost a write to the ledger |
| **The member scrubs in the background, and its reply says what for** | The record keeps its meaning. Each machine goes through its own members, which for 85 GB is a quarter of an hour by arithmetic |

**Since when must a scrub be?** "Since the recovery" is not enough. A voter that is replaced in the same generation leaves a spare volume too, and the old code read every row after that. So the request names a *lineup*: the generation, and a hash of the voters' IDs. The member begins a scrub when it first hears of a lineup, and reports that lineup once the scrub has passed. The planner counts a voter only if that is the record's lineup now. No clock is compared between machines.

The seeded simulation checks, at each deletion of a spare volume, that every voter has finished a scrub in the present generation. The weakened form, which takes equal sums for enough, is caught at seed 20. Old mirrors are discarded behind the same test in the planner, and have no check of their own. Backups needed no change, since an old one is pruned only behind a snapshot whose every row was checked as it was sent.

**Compactions.** A sum takes milliseconds, so the operator simply asks again if the voters name different compactions. A member that has compacted past the revision answers for its latest.

**Release 0.1.** Its hash and this sum are different numbers for the same keys, so mixing them would raise a dispute. The operator uses the old call for all voters until the fleet's version is raised.

**What I missed at first.**

- The old hash also checked etcd's index, as a side effect of reading by it. The scrub now notes a hash of each row's key and revision, and then requires every current entry of the index to be among them. The other direction, that every row is in the index, needs to know which rows a compaction has doomed, and a wrong guess there would end a sound member.
- The table's sum leaves out the rows of the last compaction's own revision, since stock etcd deletes some of those. I first accepted that gap, because marks cover all writes. But a database that has been summed afresh has no marks in common with the others, and the old hash did cover those rows. So they are read, which makes "reads no row" true of all but one revision.
