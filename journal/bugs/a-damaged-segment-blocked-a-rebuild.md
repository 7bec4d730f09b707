# A damaged segment blocked a rebuild

- **Found by** a tester of the operator's tools, by reading. With one bit of the last segment flipped and every volume lost, the cluster stayed blocked, though three mirrors had those entries.
- **Cause.** Chains are made from a listing, so every try chose the same segment, even over a sound one with the same entries.
- **Fix.** A segment that reads wrong in the same way three times, at its listed size, is marked, as a snapshot is. Listings leave it out until it is written again. The next try ends before it, and the mirrors give the rest. That case now recovers in about 30 s.
- **Wrong guess.** That a rebuild tries only the newest snapshot. A damaged one was already marked, and the next try used the one before.
- **Test.** `TestAChainGoesRoundADamagedSegmentOrEndsBeforeIt`.
