# A loss of "at least 0 revisions"

**Found by** a model tester of the operator's tools.

**How it showed.** `overrides` printed "at least 0 revisions (3 entries)". A restore was listed with "(0 entries)" in the same way.

**Cause.** Each count is a lower bound, where zero means not known. A mirror shows entries and no revision, and a restore counts only revisions.

**Fix.** `plan`, `override` and `overrides` leave out a count of zero.

**Test.** `TestALossIsNeverAtLeastNothing`.
