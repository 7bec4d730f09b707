# A dispute after a recovery offered one copy

**Found by** a model tester of the core, in a random run of power cuts.

**How it showed.** A disputed cluster got a generation that no person had chosen: the quorum was lost before an operator had heard of the alarm, a `keep`
lapsed because its machine died, or every volume was away and the archive stood in. The other copies stayed `joining` for good. `diff` compared nothing, and
`keep` took only the source. If that was the wrong copy, an acknowledged write was lost, and `salvage` exited 0 with "holds 0 writes".

**Cause.** The alarm was believed only from a member that had just proved a quorum. And the code for a dispute took every joiner to be empty.

**Fix.**

- With no quorum, any member's alarm counts. One that is behind may show an alarm that an override has cleared, and would then pass for a copy with every write.
  So the record notes an entry by which it was cleared, `ClearedBy`. After a rebuild of the ledger only a quorum is believed, until one has given that entry again.
- Joiners that have keys are rewritten and run, and so are read and chosen. One that lacks the alarm joins as a learner, to get the last writes from the log.
  One that is refused a warm rejoin is retired, and retired volumes at hand are now compared during a dispute too.
- The archive does not stand in while a disputed copy is only out of reach.
- `salvage` compares logs, and these copies have the same log. After a dispute it says so and exits 3. `diff` no longer calls the keys the same if a copy was not read.

**Wrong guesses.** A revision above `MinRevision` does not show an alarm to be new, since an override renumbers its doubtful writes above that.
The source kept its log only from the lowest reported floor, so a copy that had reported none could not catch up. In a dispute it now keeps it all.
A joiner with nothing to replay reported entry 0 as applied, and was taken to be empty. It now reports its database's entry.

**Cost.** One more field in the record. A disputed cluster whose volumes are all out of reach is blocked, where it was rebuilt and
then shut. A joiner that lacks the alarm and is behind the leader's log is like such a voter: `diff` can't read it, and `keep` asks for `--accept-data-loss`. It also holds the learner's place.

**Tests.** `TestASurvivorsAlarmCountsWithNoQuorum`, `TestACopyThatARecoveryLeftJoiningIsKeptWithoutLoss`, `TestAJoinerThatCannotRejoinADisputeIsComparedAtRest`,
`TestACopyIsKeptAfterItsChoiceHasLapsed`, and "every volume is long out of reach" in `TestNoCopyAnswersOrIsLostWhileAPersonIsAwaited`.
