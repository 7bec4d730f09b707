# A second defragmentation waited for ever

**Found by** a model tester of [the fix that lets downloads outlive one](a-download-held-off-a-defragmentation.md).

**How it showed.** On a volume with little room, a second `defrag` waited for as long as a snapshot was read slowly, and timed out with no word of why.

**Cause.** The download keeps the first one's old file, and the wait for room had no bound. By reading, the operator's had none either, with the member's client port closed.

**Fix.** A tenant's waits 3 s, and then fails with an error that names the download. The operator's ends tenants' downloads, so only a backup or a peer's copy can hold it. It gives up after 2 minutes, and rests for an hour as after any failure.

**Dropped.** To go on without the room, which could fill the volume and end the member. And to end the download, which may be the tenant's only backup.

**Test.** `member` `TestASecondDefragmentationWithNoRoomSaysWhatHoldsItOff`, which times out without the fix.
