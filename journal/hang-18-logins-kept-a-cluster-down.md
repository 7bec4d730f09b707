# Logins kept a cluster down, and ended watches (hang-18, hang-24)

**Found by** a model tester of auth. After a recovery, 600 Go clients logged in again, and starved Raft. A login that met a change of leader ended its client's watch for good.

**Cause.** etcd's Go client logs in for each stream that it opens. Each login cost a bcrypt, with no bound on how many ran, and an entry, whose errors the client takes as final.

**Fix.** Half of the cores hash at once. A queue alone would take longer than the clients' leases, so a member remembers, as a keyed digest in memory, the last password that matched each user's hash.
A signed token needs no entry, so a login is now a read, and fails only in the gate's words, after which clients go on (`member/passwords.go`).

**Tests.** `TestFewPasswordsAreHashedAtOnceAndNoneTwice`, `TestLoginsShareTheirRounds`.
