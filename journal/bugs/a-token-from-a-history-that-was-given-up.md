# A token from a history that was given up could not be ended

**Found by** a model tester of the clients.

**How it showed.** After a restore to before nine roles were added, auth was disabled and enabled, and an older token still wrote.

**Cause.** A token is dated by the users' revision, and a restore takes that back.

**Fix.** An override notes its new revision in the database, and tokens are signed with it. So every override ends them all, as in the first release.

**Dropped.** To demand that a token name the very revision at which auth was enabled. Members need not agree on that row: one that applied the entry under the first release has none.

**Test.** `member` `TestNoTokenOutlivesAnOverride`.
