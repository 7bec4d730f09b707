# hang-11: one lost volume blocked a cluster that had just reopened

**Found by** a model tester; the record does not say of which part.

**How it showed.** A recovered cluster took writes on two voters. One of the two volumes was then lost, and it needed an override, though the other had every
write.

**Cause.** A majority of two is two, and only volumes could testify. [Shortening that time](../decisions/two-voters.md) had not removed it.

**Fix.** With one or two voters, each has [a mirror](../decisions/mirror-design.md), which speaks for it. Under `mirror: none` only a lone voter and its first joiner have
one.

**Tests.** `TestALoneVoterIsLostAfterItsFirstWrites` and `TestALearnerIsMirroredBeforeItBecomesTheSecondVoter`.
