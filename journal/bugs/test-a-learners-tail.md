# `TestALearnerIsTheOnlyHolderOfAWrite` failed now and then

**Found by** a run of the whole CI on a busy machine.

**How it showed.** The override's source was a voter, and not the learner. The certificate had both logs ending at the same entry, and no volume had the test's writes.

**Cause.** It was the test's. It stops the operators as soon as a learner is added, and then the agents. About 20 ms after a learner is added, the operators give the leader a mirror.
If that came first, the leader stalled with its keeper, which is part of an agent, and never logged the writes that the test is about.

**Fix.** That fleet has `mirror: none`, which is the case that every passing run had. Its limits, load and checks are the same.
