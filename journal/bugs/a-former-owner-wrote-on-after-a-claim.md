# A former owner wrote on after a claim

**Found by** a model tester of the tools.

**How it showed.** A clone claimed the store while its original ran, when both had the same history. Both then took writes. A restore to a revision that the clone had acknowledged exited 0 with the original's keys, and the clone's own segments joined no chain.

**Cause.** A writer trusted its ownership for a minute, so the original added segments after the claim's comparison. Both archives went on from one entry.

**Fix.** After each segment and snapshot, the writer asks whether it is still the owner, and removes the object if not. A claim deletes the former owner's name before it compares, so whatever stays was there to be compared. An agent also reads the store's end only once it may write, so that it never goes on from a reading that an owner has since added to.

**Not chosen.** Asking before each upload leaves the upload's own time open. Waiting out the minute would block every cluster whose original still runs.

**What remains.** A former owner that dies between an upload and its question, or is of an earlier release, can still [leave an object behind](a-former-owner-left-a-segment.md). Turn the original off first where you can.

**Cost.** One HEAD request for each segment, or about 570 a second for 1,000 busy agents.

**Test.** `backup` `TestAFormerOwnerAddsNothingToAHistoryAfterAClaim`.
