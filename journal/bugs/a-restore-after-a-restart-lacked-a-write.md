# After a restart, a restore to the advised time lacked a write

- **Found by** a model tester of the fixes. After `down` and `up` under load, a restore to a time in the outage named two times. The later one lacked the last write that was acknowledged before the outage, in 3 runs of 4.
- **Cause.** A member boots with what its disk shows to be committed, and applies the rest after the election. The time of its first state was taken to show that nothing later had been committed. [The earlier fix](a-restore-to-the-advised-time-lacked-writes.md) joins marks by their last current state, and these have none.
- **Fix.** Until a member's state is first known to be current, each mark replaces the one before.
- **Cost.** The untimed interval of a restart ends about a second later.
- **Test.** `TestAMemberThatHasJustBootedTimesNoWrite`.
