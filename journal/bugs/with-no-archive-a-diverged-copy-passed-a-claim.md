# With no archive, a diverged copy passed a claim

**Found by** a model tester of the claim.

**How it showed.** Agents ran with `--archive-every 0`, and both copies were in one term. The claim exited 0, the copy served without its original's writes, and retention removed the snapshots that had them.

**Cause.** The claim compares a log by flushing its archive, which did nothing with the archive off. And a snapshot showed only that the log's entry was not younger than itself.

**Fix.** With no archive, a flush compares the log with a store that was taken over. A snapshot's record has the index and time of its last entry that bears one, and the log must have the same.

**Cost.** Each snapshot reads the last 16 entries of its log.

**A snapshot with no such time.** An earlier release's has none, and nor does one whose last write bears none. It was passed on its term and index, which two copies share. It now counts as a doubt, like a log that does not reach back: the cluster is blocked, and its sealed log does not free it. That holds only in a store that was taken over, until the cluster first agrees with it, and not for a snapshot that this installation stored. So an upgrade alone blocks nothing.

A model tester of the claim showed that to be untrue of the first form. With no archive, a claim of 0fae1978 notes no agreement until the next snapshot, so a fleet that was upgraded in between was blocked at its first backup. A takeover now leaves a second note, `taken-over-strictly-TIME`, and the doubt holds only with that. A claim that an earlier release made stands as that judged it: `TestAnUpgradeAfterAnEarlierReleasesClaimStopsNothing`.

It costs a sound copy an override, if its original ran an earlier release and the store ends at a snapshot. That is so for most idle clusters even with the archive on. Two ways to spare them were read against the code and not built:

| way | why not |
| --- | --- |
| Compare the snapshot's rows with the leader's | The leader has gone on, so that says nothing of users, roles and leases, or of rows that were compacted since |
| Pass a snapshot whose time lies between those of its entry and the next | Two idle copies write the gate's entries at the same rate, so a twin often fits too |

**Tests.** `agent` `TestWithNoArchiveASnapshotShowsWhoseHistoryItHas`; `TestWithNoArchiveAnEarlierReleasesSnapshotIsNotTakenOnTrust`, which was an expected failure; and for what must not block, `TestAnEarlierReleasesSnapshotStopsNothingInAStoreThatWasNotTakenOver` and `TestAnInstallationGoesOnFromItsOwnSnapshotThoughThatHasNoTime`.
