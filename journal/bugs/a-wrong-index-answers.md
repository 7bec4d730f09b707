# A wrong index answers until the next full comparison

**Open for a bug, and fixed for damage** by [a key store of our own](../decisions/a-key-store-of-our-own.md), whose index has a checksum on each block and on each entry in memory. `TestAMemberWithAFlippedBitInItsIndexGivesNoWrongAnswer` is its test. An index that a bug has made wrong passes its checksums, and can still answer until the next scrub. Since the index is saved, a restart no longer mends that. The rest of this entry is from before that. Found by a model reader of the limits.

**How it shows.** One bit of a key's name is flipped in one member's index. That member says that the key does not exist, beside two right voters, for up to 6 hours. A write that depends on the key makes rows differ, and is caught at once.

**Cause.** Voters match their rows. A read also goes through etcd's index, which is only in memory and has no checksum.

**What was done.** The full comparison [now finds it](a-comparison-missed-a-wrong-index.md), and the member mends itself. Before, it could go unseen until a restart.

**An attempt: check a miss against its neighbours.** A search that a wrong name leads astray ends next to that name. So a prototype checked each hit against its row's name, and for each miss the entries on both sides. It ran on etcd's own store, with 300 keys and 1,200 changes. For every fifth key it flipped each bit of the name and of the revisions in turn, and then read all keys.

| flipped | flips | gave a wrong answer | of those, passed the check |
| --- | --- | --- | --- |
| a name | 3,360 | 2,896 | 0 |
| a revision | 14,528 | 5,095 | 4,742 |

So it would make the expected failure pass, and miss more than half of these wrong answers. A wrong revision leads to an older row of the same key, or to none, and no row says that it has a successor. Rows are stored by revision, so only a scan of all later ones can show that a row is a key's last, or that a key has none. The check also made a miss take 11 µs instead of 1, partly for reflection, and a count would have to read every row. It was not tried beside a compaction, which removes rows that it reads, and so could raise a false alarm. It was dropped.

What is left is a second record of each key's revisions, here or at another voter. A checksum in each entry would be the smallest. etcd's index is private, and its methods take private types, so that needs a fork of etcd's store.

**Designs that were not built.**

- Check the rows that a read returns against its range. That can't see a key that is missing, which is the usual symptom.
- Keep a second index, and run each read on both. It doubles the largest use of a member's memory, and a bug in etcd would make both wrong.
- Have a second voter run each read. [A prototype](../decisions/what-a-comparison-cannot-close.md) that only asked, and ran nothing, cost an idle read a quarter more. It also needs a form for transactions and streams, and members of earlier releases could not answer.
- Check the index more often. That only shortens the time.

**Test.** `member` `TestAMemberWithAWrongIndexGivesNoWrongAnswer` is the expected failure.
