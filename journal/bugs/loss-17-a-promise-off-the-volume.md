# A volume that undid its last writes passed for sound (loss-17)

**Found by** the first release's own list of limits, and shown on real processes by a model tester.

**How it showed.** A write reached the leader and one follower. The leader's volume was destroyed, and the follower's went back to just before the write.
The cluster served on without it.

**Cause.** A floor is reported after the acknowledgement, so the last second had none.

**Fix.** After each sync of its log, and before anyone hears of it, a member writes its *promise* to a file on its machine: its term, its vote, and its
last entry if that is of that term. An agent that reads the volume compares the two. One that falls short neither starts nor counts, though it may still be
a base or an override's survivor. The promise is then copied onto the volume, so that the finding moves with it.

**Wrong guesses.**
- The last entry alone won't do. It falls when a new leader replaces a tail, and a sound volume would be condemned. A promise never falls.
- Calling it a fault of the volume would have kept a lone voter's database from being topped up from its mirror.
- The agent killed every member at first, for writing to a file off its volume.

**Cost.** One write of 512 bytes to the page cache for each save: 9 µs on a busy 32-core VM. `go test ./internal/node/promised -bench Raise`.

**What remains.** The note is of no use if the volume is next read on another machine [while its own is silent](a-promise-stayed-behind.md), or if the machine lost power before the note reached its disk.
Floors then hold, with their second. Syncing the note was measured and left out. It must follow the log's sync, or a crash between the two would condemn a sound volume,
so it adds a whole sync to each save (0.3 ms there). And a machine that loses power has its volumes read elsewhere before it is back.

No note can close that case. If the write's two volumes forget it and their machines can't be asked, nothing in reach differs from a run in which it was never
made. Only a third machine that hears of each write before it is acknowledged can, and that is a mirror.

If the write's other volume was only out of reach, it is kept when it returns and its log shows the commit. Before, only its database was compared, and that can be seconds behind.

**Tests.** `TestARetiredVolumeWhoseLogCommittedMoreThanTheClusterHasIsKept`, `TestAVolumeThatUndoesItsLastWriteNeitherRunsNorTestifies`, `TestAVolumeThatBrokeAPromiseIsNoEvidence` and `TestAPromiseOnlyRises`.
`TestAVolumeThatUndoesItsLastWriteAsItsMachineIsLost` is the expected failure.
