# With no archive, a diverged copy passed a claim

**Found by** a model tester of the claim.

**How it showed.** Agents ran with `--archive-every 0`, and both copies were in one term. The claim exited 0, the copy served without its original's writes, and retention removed the snapshots that had them.

**Cause.** The claim compares a log by flushing its archive, which did nothing with the archive off. And a snapshot showed only that the log's entry was not younger than itself.

**Fix.** With no archive, a flush compares the log with a store that was taken over. A snapshot's record has the index and time of its last entry that bears one, and the log must have the same.

**Cost.** Each snapshot reads the last 16 entries of its log.

**Open.** A snapshot of an earlier release has no such time, and nor does one whose last 16 entries bear none. Blocking for every such snapshot was weighed and not built. Retention leaves an idle cluster no segment, so it would block sound copies of those too, and nothing could free them but an override. Comparing rows would need the copy's database as of the snapshot's entry.

**Tests.** `agent` `TestWithNoArchiveASnapshotShowsWhoseHistoryItHas`, and the expected failure `TestWithNoArchiveAnEarlierReleasesSnapshotIsNotTakenOnTrust`.
