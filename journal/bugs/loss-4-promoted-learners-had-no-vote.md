# loss-4: promoted learners were not counted as voters

**Found by** a model reviewer of what the code assumes of etcd.

**How it showed.** Of three directories from etcd 3.5.16, `inspect` called the founder alone a majority. It lacked 20 acknowledged writes that the other two
had.

**Cause.** Voters were read from the database's `members` bucket, in which 3.5.1 to 3.5.19 leave a promoted member as a learner.

**Fix.** Voters come from [Raft's own configuration](../decisions/stock-directories.md#the-voters). Members left by a restore with 3.4 needed
[a second fix](loss-4-members-after-a-restore-by-3.4.md).

**Tests.** `TestPromotedLearnersAreVoters` and `TestAMemberThatOnlyTheDatabaseKnowsIsNoVoter`.
