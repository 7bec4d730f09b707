# A lapse in a pause left a serving cluster closed

**Found by** a model tester of overrides.

**How it showed.** A paused cluster's majority returned, and its override lapsed. It served, but was listed as `Recovering`. When its keepers died it stopped, with every voter running.

**Cause.** Accepting the override closed the generation. Nothing recovers a paused cluster, and no mirror of a closed generation is released.

**Fix.** An override that is given in a pause goes on record and fences as before, but the planner closes the generation, once the pause ends. Two other ways were weighed and dropped. Opening it again breaks rule 2, since a seal may be on its way. Releasing its mirrors while it is closed breaks rule 12.

An operator of ddde32ba does not carry out such an override, so resume before going back. A cluster that was closed before its pause still stays closed until that ends.

**Test.** `plan` `TestAnOverrideInAPauseClosesTheGenerationOnlyOnceThatEnds`. `acceptance` `TestAnOverrideLapsesWhenItsPausedClusterServesAgain` had expected the needless recovery that followed, and now expects `Healthy` during the pause.
