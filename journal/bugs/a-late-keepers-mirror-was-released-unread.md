# A late keeper's mirror was released unread

**Found by** a model tester of [the fix before](a-start-overwrote-a-mirror-that-had-more.md).

**How it showed.** Under `mirror: all` the site lost power, one voter's disk undid its last 0.15 s, and the other copy was lost or late. The keeper's machine came back 6 s after the
member's. Five acknowledged writes were gone, with no new generation, in 2 of 2 runs.

**Cause.** A silent keeper's mirror was released after a second, or before the start, whether or not its member had been compared with it. Two more places had the same mistake:
a dispute released even a mirror that was known to be ahead, and a recovery decided on a moved volume without hearing its mirror.

**Fix.** A volume that has been at rest completes no majority until its keeper has answered, or for 25 s. The time runs only while a majority is at hand, since the keeper may return
with the machine that completes it. The wait ends in a recovery and not a release, because a recovery also reads the lost voter's mirror. A dispute is recovered after the same 25 s.
That is the way out which the earlier draft lacked.

**Wrong guess.** The first try recovered every dispute in which a needed mirror was ahead, and the seeded disputes failed: a plain restart in the middle of a save cost a generation. A starting member
now says whether its log has the alarm, and is let go if so. Its database was not enough to go by, since that lags.

**Not chosen.** To wait for ever. A dead keeper looks like a late one, and a majority of sound volumes would then need an override after any restart that a keeper did not survive.

**Tests.** `TestAVolumeThatUndoesAWriteInAPowerCutWaitsForItsKeeper` loses writes without the fix, in place and moved. `plan` has `TestAVoterThatAMajorityNeedsWaitsForItsKeeper`,
`TestARecoveryThatNeedsAVolumeAtRestWaitsForItsKeeper` and `TestADisputeReleasesNoMirrorThatMayHaveMore`.

**Cost.** If a voter stops, its keeper dies too, and the majority needs that voter, the cluster is down for 25 s more and gets a new generation. A recovery on frozen members and mirrors waits for nothing.

**What remains.** The writes are still lost if every log that has them stays away for longer: `TestAVoterThatWasNeverComparedWithItsMirrorCompletesNoMajority`.

**The storm.** With this fix and the others up to e80c5f3, its p99 was 1.5, 1.5 and 1.4 s, against 1.5, 1.6 and 1.4 s at bd323d5, run in turn with seed 601 on an idle 32-core VM.
