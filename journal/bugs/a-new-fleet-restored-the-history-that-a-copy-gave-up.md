# A new fleet restored the history that a copy gave up

**Found by** a model tester of the claim.

**How it showed.** A copy was overridden, and then its site was lost. A new fleet restored one of its revisions, and got the original's keys with exit 0.

**Cause.** The refusal read only notes that named the reader's installation.

**Fix.** [The note that it now reads](a-sound-copy-lost-its-restores.md) names none. The block's note could not serve every reader: an original that takes the store back would lose its restores at its next override.

**Test.** `operator` `TestAnOverrideDisownsTheStoresHistoryUnlessThatIsKnownToBeTheClusters`.
