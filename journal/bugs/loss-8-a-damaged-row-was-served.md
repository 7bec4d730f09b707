# loss-8: a damaged row was served, and could outlive the right ones

**Found by** model testers who altered one byte in a stopped member's database.

**How it showed.** The member served the altered value, and acknowledged a transaction that failed on the others. Compaction, or damage to a role, kept it from
being noticed. A damaged leader was copied to each replacement, and the right volumes were deleted.

**Cause.** bbolt checks no row. The only check was a later comparison of hashes, which needed members to have compacted alike and missed such damage outside the
keys.

**Fix.** [Each copy has checksums](../decisions/each-copy-proves-itself.md) over every bucket, and a member exits before it uses a row that fails. An old copy is
[compared before it is given up](../decisions/the-last-right-copy.md).

**Tests.** `TestAValueThatRotsUnderARunningMemberIsNeverUsed`, `TestARoleThatRotsGrantsNothing`, `TestADamagedLeaderCompletesNoSnapshot` and
`TestAlteredValuesUnderLoad`.
