# A voter vouched for the sender of its snapshot

**Found by** the design of [the fix for new members](a-new-member-vouched-for-its-wrong-source.md), which left it open.

**How it showed.** A voter was far behind, and the leader applied a transaction wrongly. The voter caught up by the leader's snapshot. The leader then answered with the wrong branch, beside a right voter, until the next comparison.

**Cause.** A reply needs the match of any other voter, and a copy matches what it was made from.

**Fix.** A leader holds a voter's snapshot back until a third voter has matched it. If the alarm is raised meanwhile, that snapshot is dropped. The next one has the alarm, so its receiver keeps its own copy.

The earlier entry said that a snapshot can't wait, since the quorum may need its receiver. So it waits only for a voter that is heard, and that needs no snapshot itself. One that has been silent for 5 s is away, and so is one that gives neither a match nor an alarm in 30 s.

**Not chosen.** A comparison with every voter after the install. The receiver's own copy would be gone by then, and a restart would forget that the comparison was due.

**Cost.** One round trip before a voter's snapshot. If every third voter is dead, 2 s, or up to 7 s from the last one's death. The cluster may have no quorum for that time.

**What remains.** Copies that are wrong alike answer while every right one is away. A leader of an earlier release holds nothing back.

**Test.** `TestNoVoterVouchesForTheWrongLeaderWhoseSnapshotItNeeds` failed in both of two runs without the fix.
