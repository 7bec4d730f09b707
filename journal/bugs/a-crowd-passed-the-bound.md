# hang-7: writes that came together passed the bound on unapplied entries

**Found by** `TestWritersWaitForALeaderThatIsSlowToApply`, now and then.

**How it showed.** While a leader applied one long transaction, a crowd of 1 MiB puts all reached its log, though it should stop at 64 MiB.

**Cause.** Only saved entries counted. Every write that looked before the next save found room.

**Fix.** A proposal counts from the moment that it is let into Raft (`member/unsaved.go`), whoever made it. It stops counting after two saves, since it is then in the log or was dropped. A lone voter that is idle makes no saves, so a second with none does the same.

**Not chosen.** Raft copies each entry and drops proposals without a word, so no proposal can be followed to its own save. Raft's limit on uncommitted bytes drops the excess, whose writers would time out.

**Cost.** Two locks for each proposal. Near the bound, bytes count twice for one save, which can hold a lone voter's writers for a second.

**Tests.** That test, which now sends its crowd at once, and `TestProposalsCountBeforeTheyAreSaved`.

The second with no save [was later replaced](a-starved-member-passed-the-bound.md).
