# A replay applied what a copy had refused

**Found by** a model tester of the clients and a model tester of the tools, each by itself. It had been a lead on ddde32ba, where two tries showed no harm.

**How it showed.** An adoption ran with `--compaction`. A client sent a transaction that read an old revision and put a key. It was acknowledged, and the cutover found both clusters alike. A restore to that revision exited 0 without the key, and every later revision was one too low. A rebuild from the archive lost the key with no override, or stayed blocked.

**Cause.** A copy's own compactor goes on proposing while it follows. Its members refuse those entries as they apply them, but the replay had no such rule. So it compacted, and the transaction then failed. The copy's own revocations and checkpoints were applied in the same way. A restore to a time noticed nothing, since it did not check the revision that the archive had recorded.

**Fix.** Members and the replay ask the same two functions, `OwnUpkeep` and `Follows`. A restore also fails if it falls short of its segments' revision, as a rebuild already did. What is stored was right, so archives of earlier releases now restore whole.

**Wrong guess.** That the database's note is enough to say whether it follows. A `restore --as` of a copy keeps the note, and its compactions and revocations are real. So each replay is told whose log it has.

**What remains.** `rescue` and `import` of a following copy's own directory don't know its UID. Such a copy has no write that its old cluster lacks.

**Tests.** `etcddir` `TestAReplayAppliesNoUpkeepThatACopysMembersRefused` and `TestAReplayThatFallsShortOfItsArchivesRevisionIsRefused`. Both failed without the fix, and the testers' four scripts now pass.
