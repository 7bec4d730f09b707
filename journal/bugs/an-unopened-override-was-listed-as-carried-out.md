# An override that had not opened was listed as carried out

**Found by** a model tester, once.

**How it showed.** `overrides` said `carried-out` of an override that later lapsed.

**Cause.** The outcome is written with the decision, and the override gives way until the opening.

**Fix.** The listing says `pending` while the record awaits that opening. What is stored is unchanged.

**What remains.** One whose cluster is deleted before it opens is listed as carried out.

**Test.** `admin` `TestAnOverrideIsPendingUntilItOpens`.
