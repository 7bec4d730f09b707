# An idle member stayed slow

**Found by** the member's tests on a busy disk. Their harness hid it by causing a sync, and a model reviewer called that looser.

**How it showed.** After one sync of over a second, a member that had nothing to write never said again that it was ready.

**Cause.** A member goes by the mean of its latest syncs, and an idle one makes none.

**Fix.** A member that is slow, and has applied nothing for 10 s, proposes an empty entry. It does not just forget the old figure, since its disk may still be slow.

**Cost.** Each idle member on a slow disk proposes an entry about every 10 s.

**Test.** `TestAnIdleMemberIsReadyAgainAfterOneSlowSync`. The harness no longer causes a sync.
