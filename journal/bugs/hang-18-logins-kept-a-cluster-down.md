# Logins kept a cluster down, and ended watches (hang-18, hang-24)

**Found by** a model tester of auth. After a recovery, 600 Go clients logged in again, and starved Raft. A login that met a change of leader ended its client's watch for good.

**Cause.** etcd's Go client logs in for each stream that it opens. Each login cost a bcrypt, with no bound on how many ran, and an entry, whose errors the client takes as final.

**Fix.** Half of the cores hash at once. A queue alone would take longer than the clients' leases, so a member remembers, as a keyed digest in memory, the last password that matched each user's hash.
A signed token needs no entry, so a login is now a read, and fails only in the gate's words, after which clients go on (`member/passwords.go`).

**Not seen again.** One run after the fix lost 380 of 600 leases. Eight more, on one to four cores of a machine at a load average of 130 to 200, lost none, and every watch
resumed within 20 s. The cause of that one run is unknown.

**Tests.** `TestFewPasswordsAreHashedAtOnceAndNoneTwice`, `TestLoginsShareTheirRounds`.
