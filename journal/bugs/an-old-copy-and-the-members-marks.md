# An old copy's leases, and keys that were compacted since

**Found by** the design of [the last right copy](../decisions/the-last-right-copy.md), and left open by [the first fix](a-compaction-excused-a-current-key.md).

**How it showed.** The members lack a lease, or a key that a compaction has passed. The retired volume that has it passes for alike, and is deleted.

**Cause.** The two databases were compared as they are now. That entry shows that this can't tell a loss from a later deletion.

**Fix, in part.** A member keeps a mark of each of its last 4,096 changes, for the comparison with the leader. A mark covers the leases and a running sum of all writes. The old copy's is now compared with
the member's mark of the same entry. Marks had been rejected as the only comparison, and never tried beside the rows. They cost no read.

**Still open.** The member has restarted since, or the cluster is busy. Keeping every mark is 40 bytes a write for as long as any volume is away, and a new member has none from before its snapshot.
Keeping one in a thousand does not help, since the old copy can't work out an earlier mark of its leases.

The gap is narrower than it looks. While it was a member, the old copy compared itself with the leader every 5 s, leases included. That now covers [the keys' rows too](a-wrong-copy-answered-after-its-start.md).
What goes unseen is a fault in its last seconds, or a later one that every member shares.

**Tests.** `TestAnOldCopyShowsWhatMembersThatStillRunLost`. `TestAnOldCopyShowsWhatTheMembersLost`, whose members have no such mark, stays an expected failure.
