# Four drills failed on a starved machine

**Found by** a full run of CI at 2676302, beside testers and builds that took 32 cores to a load average of 680.

**How it showed.** `TestAFullVolumeStillGivesItsLog` had too little traffic before its fault. Both cases of `TestTwoSoundVolumesAreEnoughAfterAZoneIsLost` ran out of time before the last clusters were at full size.
`TestCertificatesRenewThemselvesWithNoQuorum`, whose certificates last 15 s, could not read back one cluster. None reported a lost write or a wrong answer.

**Cause.** The logs of the last three cover the same two minutes, in which one commit took 2 to 3 s and the operator called every voter slow. It rightly promoted no learner meanwhile. The two clusters that were named
got their third voter within 2 s of the slow spell's end. The first test's fleet took 49 s to start. No step was lost or waited for in vain.

**Wrong guess.** "Has not recovered" looked like a hang in the new code. Both clusters had opened their new generation within 20 s.

**Fix.** None, and no test was changed. These drills need a machine on which a commit takes under a second.

**Again.** At e80c5f3, `TestTheSourceOrFirstLearnerFailsAtEveryStep` sent 1,568 of 18,312 requests over 250 ms late, and failed for that alone. All 22 clusters recovered, and nothing was lost.
The 32 cores were shared with a second run of CI, the independent fault scripts and a tester, at a load of about 220. The test is unchanged.
