# A choice recorded revision 0

**Found by** a model tester of disputes. All three machines of a disputed cluster died, and its volumes moved. `keep` kept all 6 revisions, and recorded that it guaranteed none.

**Cause.** The guarantee was the floor that the chosen member reported. One that has committed nothing since its start reports none.

**Fix.** The operators' floor of that member stands in.

**Test.** `TestAChoiceRecordsTheFloorOfAVoterThatHasRestarted`. The tester's script now shows revision 6.
