# A starved member passed the bound on unapplied entries

**Found by** `TestWritersWaitForALeaderThatIsSlowToApply` on starved cores. The test had then turned the rule at fault off, and a model reviewer called that looser.

**How it showed.** With 12 copies of the test on four cores, one leader logged 69 MiB where it should stop at 64. It costs memory, and no data.

**Cause.** Raft drops proposals without a word, so those that a second had not brought to a save were taken for dropped. Raft's loop can also spend a second waiting for CPU.

**Fix.** The timer is gone. A writer that waits only for saves prompts one, with a pre-vote for a past term that Raft refuses. Two saves still end a proposal's count.

**Not chosen.** Counting Raft's ticks, or only short steps of time. Ticks slow down at rest, and either would still be a guess.

**Cost.** Near the bound, at most one more turn of Raft's loop for each save, and a line in etcd's log at the level `info`. A lone voter's writers no longer wait a second there.

**Tests.** `TestProposalsCountBeforeTheyAreSaved` now has a real Raft node, and admitted 1,000 MiB before the fix. The first test runs an unchanged member again.
It had two races of its own. It took commits for its large writes, though a slow member also commits empty entries, so it now reads the log. And a write that timed out before it was logged was not sent again.
