# A second decision dropped a write that the first had found in a mirror

**Found by** a model tester of the recovery, on real processes.

**How it showed.** A write is on two voters. One volume is lost, and the other undoes the write in a power cut. The recovery waits for its keeper, and decides to top the volume up from the mirror.
The keeper dies before that tail is read, so the generation is abandoned. The next was decided a second later, without the write, and the audit passed.

**Cause.** A decision after an abandoned one never waited for a keeper. And only a running member's word marked a volume as short of its mirror, so the second decision counted a volume that the first had seen to be behind.

**Fix.** A decision marks each volume that it read at rest and found behind its own sealed mirror. That is then a base and no evidence, as when its member finds the same at a start.
A decision that would keep less than the abandoned one also waits 25 s for the keepers, which covers a tail from another voter's mirror. After a rebuild of the ledger, an attaching mirror that holds all that the abandoned
generation began with is enough even if no volume is evidence any more.

**Wrong guess.** The first version brought an attaching mirror that was ahead into force. [An earlier entry](a-recovery-after-a-rebuild-awaited-no-keeper.md) says why no mirror may change its state once its generation has closed.

**Cost.** Nothing tells a save that never ended from one that was undone. So if such a keeper dies for good just after the decision, and the majority needs that volume, the cluster is blocked until an override.
A second decision that has lost its tail can wait 25 s.

**What remains.** A volume that the first decision did not read is not marked. It has only the wait of 25 s. A cluster that is blocked so names the short volume as what it awaits, and not the keeper.

**Tests.** In `plan`, `TestAVolumeThatADecisionFoundBehindItsMirrorIsNoEvidenceForTheNext`, `TestADecisionThatWouldKeepLessThanTheLastWaitsForAKeeper` and `TestAnUnconfirmedMirrorThatGaveATailIsAwaitedAgain` fail without the fix.
`TestAFrozenMemberIsNotShortOfItsMirror` and `TestAnUnconfirmedMirrorTopsUpAShortVolumeThatIsTheLast` bound it. The tester's case keeps the write, with and without a rebuild of the ledger.
