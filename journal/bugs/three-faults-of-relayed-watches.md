# Three faults of watches at a copy's address

**Found by** a model tester of adoption.

**How they showed.** A planned restart of the copy ended a quiet watch as compacted. Three of nine watches that asked for a leader stayed silent on an old member that had none. A watch from now could begin in the past.

**Causes.** A relayed stream reported its progress only at the opening. The relay dropped the header that asks for a leader. A stock member begins a watch wherever it has come to.

**Fixes.** The stream parts in the same way when its member leaves. The header is passed on. The relay [reads the revision first](../decisions/clients-of-an-adoption.md).

**Tests.** `oldetcd` `TestAStreamOfWatchesPartsBeforeItsMemberLeaves`, `TestTheWishForALeaderIsPassedOn` and `TestAWatchFromNowShowsNoEarlierWrite`.
