# A snapshot of a wrong copy stayed on offer

**Found by** a tester of the operator's tools.

**How it showed.** Two copies were wrong alike, with sums to match, and one gave a backup before the third was compared. A person kept the third.
`restore --to-revision` then gave the wrong value with exit 0, though the archive had the right one. So did a restore during the dispute.

**Cause.** A snapshot's record did not say which copy gave it, and nothing that ended a dispute told the store.

**Fix.** After the copy, and before the upload, the member compares itself with every voter, from the sums that each has in memory. A difference refuses the backup and
shuts the cluster. Otherwise the record names the copies that were alike. Before a dispute's override opens, the operator leaves an object in the store that names the
kept copy, and every listing leaves out the snapshots that it did not vouch for. So restores, overrides, rebuilds from the archive and retention all agree, for a deleted cluster too.

**Options that lost.**

- Withdraw all snapshots of the other copies. Most backups come from one follower, so a false alarm would cost the whole retention.
- Withdraw all since the operator's last comparison. That is up to 6 h, and with a short retention every snapshot.
- Mark each snapshot as damaged at `keep`. An upload can outlast the dispute, and the store may be down then.

**Cost.** A backup takes up to 2 s longer while a voter is silent. The end of a dispute waits for the store on the simulated platform too, as it did on hosts.
The snapshots of a time when the kept copy was away are withdrawn even if they were right. The record has one more field, which the first release ignores.

**What remains.** A snapshot from an earlier release has no vouchers, and stays on offer. While a dispute has no member that can run, `plan` offers the newest
snapshot, and says that it may be of the wrong side. Copies that are all wrong alike vouch for each other.

**Tests.** `TestADisputeWithdrawsTheSnapshotsThatTheKeptCopyDidNotVouchFor`, `TestACopyVouchesForASnapshotOnlyIfItIsAlike`, and a backup in `TestTheLastRightCopyIsNeitherDeletedNorOverwritten`.
The tester's script missed its window on a busy machine. With the right copy's boot held back, it gave the wrong value before the fix, and the right one after, both in the dispute and after `keep`.
