# A copy's new format kept its old name

**Found by** a model tester of upgrades, who replaced a member while its source ran ddde32ba, and the reverse.

**How it showed.** Each copy failed, and a new joiner called its sound source damaged. The joiner was then filled by Raft's snapshot. By reading, an old joiner could take an empty file for a whole copy, and leave it to the install's check.

**Cause.** The format of `peer/take-copy` changed, and its version did not. Gob reads either heading without complaint.

**Fix.** Both calls of a copy have a second version, so neither release begins one that the other can't read.

**What remains.** Between the two releases a joiner gets Raft's snapshot, which takes no turn. Keeping the old format would be code only for older programs.

**Test.** `TestAMemberNeitherSendsNorTakesACopyInTheEarlierFormat`.
