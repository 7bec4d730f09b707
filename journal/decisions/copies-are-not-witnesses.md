# A copy is not a witness

Since replaced: see [detect, and never choose](detect-and-never-choose.md).

**Problem.** The first rule for diverged copies was a plain vote: hash every voter, and replace whoever differs from a
majority. Writing a test for one against one showed that the rule could hardly ever reach that case. Comparisons follow
a join, and the joiner has just been given the leader's database. So a wrong leader, a right follower and a lost third
become two wrong against one right, and the only right copy is replaced and then deleted.

| option | why not |
| --- | --- |
| Compare before each replacement | It puts a full read of the database ahead of a repair, when the cluster has no spare |
| Never count a member that was ever copied | In time all of them are |
| Always ask a person | One altered follower among three is common, and clear |
| **A majority must also have more originals than the rest** | Chosen. A member is a copy from its join until a comparison finds all voters equal |

The same reasoning makes rebalancing wait for a comparison before each move. Two unchecked moves would leave a cluster of
three with nothing but copies of its leader.

**What followed.** A person's `--wrong-data` now condemns a whole side, which can be two of three voters. Stopping both
would end the quorum, so a wrong member's gate is barred and it goes on voting: its log is sound, and only its keys are
not. The seeded simulation then showed a hand-over among such members being taken for a loss of quorum, which would have
blocked the cluster. A running member now counts toward an election whatever its keys.

While a person is awaited, [no copy answers](disputed-copies.md).

**A false alarm.** In the first run that restarted members under load, a healthy member was condemned. A change made at the
same time, to hash each row once just after a commit, is the likely cure, and the alarm has not come back. Since a
difference costs a member its place, the hashes are now taken twice and must repeat.

**Copies that the operator did not order.** At first only a join made a copy. But Raft also sends a snapshot to any voter, or warm
survivor, that is far behind. The [check from outside](independent-check.md) had a wrong leader do that, and the two outvoted the
right copy, which was deleted. A volume now counts the snapshots that replace its database, and gives the count with each hash.
A report would have been cheaper, but could miss a snapshot that came just before the hash.

That makes more copies, and showed a second fault: a side made only of copies counted for nothing, so one wrong original and its
copy could outvote it. Every other side now counts as at least one original.

The same check then found a third. An empty member that was waiting to join when its generation closed got a former ID like any
survivor, and was taken for an original. It is now marked as a copy when the next generation begins. The first fix asked whether a joiner had
applied anything, and so marked every survivor, because etcd shows none until it joins. In that run the first comparison also came
before the real survivor had rejoined, which would have cleared the mark, so such a survivor now counts as unheard.

Last, two of five that were altered alike outvoted the source of a recovery, while the other two right copies had yet to rejoin. An original
that has not been heard now counts against the side that would win. The price is that the cluster may be `Disputed` until it is.
