# A rebuild of the ledger disowned a sound backup

**Found by** a model tester of the operator's tools.

**How it showed.** After a rebuild and one lossless recovery, every volume was lost. `plan` said that the backup was "from before an earlier override" and guaranteed index 0. There had been no override.

**Cause.** `MinRevision` stood both for the last override's leap and for what the next must leap past. A rebuild raised it to the present revision, with no leap.

**Fix.** `MinRevision` is still the floor, so no override leaps less far. `Headroom` records what rebuilds added to it, and whatever asks what was given up reads `LeaptTo`, which leaves that out.
A forgotten override moved the revision a whole leap past the last one on record. A rebuild that sees such a revision records no headroom, and none counts until the record is proved.

**Wrong guesses.** To take the revision that one look saw for the end of a forgotten leap: a second forgotten override may have leapt from a lower one, and the next look would miss it.
And the old mistake made a recovery after a rebuild take a snapshot, which a forgotten recovery from the archive needs. `metBy` now asks for that itself.

**Still open.** A revision that is a whole leap past the last on record is taken for an override's, though writes or a seed may have brought it there. That errs toward guaranteeing less.
The record's generation could tell the two apart, but an old ledger may have used that number for another history. Records that were rebuilt before this fix have no headroom either.

**Tests.** `restate` `TestARebuildIsNotTakenForAnOverride` and `TestWhatAForgottenOverrideGaveUpStaysGivenUp`, `evidence` `TestRule10TheHeadroomOfARebuildDisownsNoBackup`,
`plan` `TestAnOverrideLeapsPastTheHeadroomOfARebuild`. `restate` `TestARebuildIsNotTakenForAnOverrideAfterAWholeLeapOfWrites` is an expected failure.
