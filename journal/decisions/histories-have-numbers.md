# Histories have numbers

**Problem.** An override moves the revision 10⁹ forward, so a rebuild of the ledger took 10⁹ revisions since the last leap on record for an override that it had forgotten. At 10,000 writes a second, a cluster gets there in 28 hours. Its backups from earlier generations were then called given up, and `plan` guaranteed nothing of them. After a real forgotten override, the rebuild could not tell where the leap had ended, and counted a restore's loss too low.

**Design.** Each override already wrote the revision that it began at into the database, as `requorumHistory`, so that old logins end. That is now the history's name. A volume's testimony and a backup's record have it, and a rebuild takes the highest. The record had one field for two facts, and a second for the difference. It now has `History`, and `LeapPast` for what the next override must clear.

| name for a history | against |
| --- | --- |
| The generation that began it | No database has it, so nothing written by release 9e8158b could be read by it |
| A counter | The same, and a rebuild that has forgotten an override would use one twice |
| **The revision that it began at** | It looks like an ordinary revision. But that lets a backup with no number be placed exactly: it is of an earlier history if its revision is below the number |

**Stored data.** `minRevision` holds `History`. A record with 9e8158b's `headroom` is converted when it is read. No verdict rests on that field of a certificate. Release 2d3517c wrote no number, so the old inference remains for one case: a rebuild that finds a generation which its record lacks, and no copy of the record on any volume.

**What still looks at revisions.** Two places skip a comparison when a copy has gained more revisions than its log has entries. That is a proof and not a guess, since no entry makes two revisions.

**Tests.** `restate` `TestARebuildIsNotTakenForAnOverrideAfterAWholeLeapOfWrites`, which was an expected failure, `TestARebuildReadsAForgottenOverrideFromItsNumber` and `TestARecordThatAnEarlierRebuildLeftIsConverted`.
