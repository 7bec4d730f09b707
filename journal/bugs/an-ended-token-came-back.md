# A token that `auth disable` had ended came back

**Found by** the model that [first ended such tokens](logins-that-outlived-their-end.md), as what its fix left.

**How it showed.** On real members, such a token read again after every member had restarted, and at a member that knew it and passed the enabling by a snapshot.

**Cause.** The users' revision at the last enabling was kept in memory.

**Fix.** It is a row of the database's meta bucket, written by whoever applies the enabling: a member, or a rewrite. Snapshots and backups carry it.
Stock etcd ignores the row, and no comparison of copies covers that bucket, so members of two releases still agree.

**Not chosen.** Refusing every token that is older than the last change of users, after a start, needs no row. It would end live tokens at restarts that the tenant never asked for.

**Cost.** One read of a row for each check of a token.

**Tests.** `member` `TestATokenThatEndedWithAuthStaysEndedWhenEveryMemberRestarts` and `TestATokenThatEndedWithAuthStaysEndedAtAMemberThatCaughtUpBySnapshot`, and `etcddir` `TestARewriteThatAppliesAnEnablingOfAuthNotesIt`.
