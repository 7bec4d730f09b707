# loss-7: `rescue` passed over a path, and left a log unsealed

**Found by** a model that tried the product as a new user, and a model tester, with stock etcd's directories.

**How it showed.** Two of three paths ended in `member`. With `--accept-data-loss` the result lacked their writes, the output said that all were sealed, and
both could start again. A member with `--wal-dir` also booted on its old log.

**Cause.** A path with no data directory exactly there counted as an empty member. The seal covered only the data directory.

**Fix.** A path just above or inside a data directory leads to it. One that is mistyped refuses `--accept-data-loss`, and the output lists what was not sealed.
The log has [a seal of its own](../decisions/stock-directories.md#sealing-a-log).

**Tests.** `TestAPathNearADataDirectoryLeadsToIt` and `TestALogThatIsKeptApartIsReadAndSealed`.
