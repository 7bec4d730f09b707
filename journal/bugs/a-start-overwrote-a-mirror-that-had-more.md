# A start overwrote a mirror that had more

**Found by** a model tester of the core.

**How it showed.** Under `mirror: all`, five writes were acknowledged on two voters and their mirrors. The site lost power, one of the two disks died or came late, and the other undid its last 0.15 s.
That member cut its mirror down to its volume, and elected a leader with the third. The writes were gone, with no new generation, though two mirrors in reach had held them.

**Cause.** Only a lone voter took a mirror that was ahead as a sign that its volume had gone back. For any other the volume won, since it is nearly always a save that never ended.

**Fix.** No start aligns a mirror that has a later term or entry. The member waits. If the others prove a quorum without it, they have all that it acknowledged: the mirror
is released, and the member goes on. Otherwise it counts toward no majority, its mirror is not released, and the cluster is recovered with that mirror in place of the volume.

**Not chosen.** To act only on a mirror that is two saves ahead, which proves a rollback. One undone save can hold an acknowledged write too.

**Tests.** `TestAVoterThatHasGoneBackStartsOnlyOnceItsMirrorIsReleased`, `TestAStartOverwritesNoMirrorThatHasMore`, `TestAVoterWhoseMirrorIsAheadCompletesNoMajority`
and `TestAVoterWhoseMirrorIsAheadStartsOnceTheOthersHaveAQuorum`.

**Cost.** A mirrored member that dies in the middle of a save restarts only after an operator has acted, and gets a new mirror. If a majority needs it, the cluster gets a new generation where it would have resumed.

**What it left.** A mirror whose keeper did not answer the start within a second was still released, and so was one that was ahead in a dispute.
The first draft held that too, and the seeded disputes never ended. [Both are fixed since](a-late-keepers-mirror-was-released-unread.md).

**Speed.** The fix and those made with it did not move the storm's p99 beyond its noise:
1.5, 1.4 and 1.5 s at dc7e2cb, and 1.7, 1.5 and 1.4 s at 1825b46, run in turn with seed 601 on an idle 32-core VM.
