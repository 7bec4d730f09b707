# What stock directories can be believed about

**Problem.** `rescue` applied the fleet's rules to directories that no fleet had watched over. The rules assume that a volume knows its voters,
is what it was, and holds what its index says. In a fleet the ledger, floors and sums make that so. On stock etcd each assumption was broken by
an ordinary history, and each time `rescue` exited 0 with acknowledged writes missing: 0 of 50 keys, 5 of 25, 10 of 30, and an etcd that panicked.

## The voters

| source | wrong when |
| --- | --- |
| The `members` bucket, as before | 3.5.1 to 3.5.19 never store a promotion there, so three voters read as one. Upgrades carry that along, and stale members too |
| The database's `confState` | It is right for that case. But `etcdutl snapshot restore` leaves the old cluster's in place, and a boot that replays old changes sets it back for a while (both from reading etcd, not measured) |
| **The log's last snapshot record, and the changes after it** | It is what Raft boots from. The log also holds additions that etcd rejected, so one counts only if the database knows the member |

`confState` is used where the log does not reach the applied entry. Where the bucket and Raft disagree, removing the old members by
log entries would be rejected by one of them, so the tail is applied to the database and the membership is written afresh.

## A wiped member

It founds the cluster again, under its old IDs. We first meant to look in the other logs for its request to publish its URLs, as proof that it had
served. That proves too little: the other directory may be stale, and have died before this member first ran. So the rule is simpler. A log with
no entry from any leader does not count once another log has one. A member that was truly never reached is refused too, since the two look the same.
A vote for a member in a term that it does not know also gives it away, because a candidate stores its term first.

A request that it proposed in a later term than it knows would be a third sign, but a proposal can be forwarded across an election. It is not used.

## Copies that differ

| option | |
| --- | --- |
| Compare only at equal applied indexes | Members that were killed under load seldom stop at one |
| Apply each tail to a copy, then hash | Exact, but `inspect` would need room for every database, and an index of each in memory |
| **One pass over each, keeping 32 bytes a row** | Compares the keys that were live at the later compaction, and each revision from there to the earlier end. Beyond that, a revision can't fall as the index rises, nor rise faster |

It misses a copy that skipped an entry which no other database has applied yet. Nothing votes: two against one is reported, and a person leaves one out.

A member whose database is bad or gone still has an intact log, and could count toward the majority. It does not, so that `damaged` keeps one meaning.
Accepting loss then loses nothing that the log has: it goes onto another's database, or onto an empty one.

## Sealing a log

With `--wal-dir`, etcd rebuilds every key from the log under any new data directory, so the log needs a seal of its own. It may be a mount point, and can't be renamed.
A last segment full of garbage won't do: etcd would take it for a torn write, and repair it. A directory with the name of a last segment can't be opened, and takes
one atomic `mkdir`. So it is also the seal where `RENAME_EXCHANGE` is missing. 3.5.16, 3.5.36, 3.6 and 3.7 all refuse it.
