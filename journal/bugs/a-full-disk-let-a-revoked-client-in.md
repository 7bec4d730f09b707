# A full disk let a revoked client in

**Found by** a model tester of roles and orders.

**How it showed.** One machine's disk was full when a client was revoked. Its member still answered that client's reads after 81 s, and carried out its deletion.

**Cause.** A file was the only list. The agent logged that it could not write it, and passed the lease on.

**Fix.** The list is in memory too. While the file can't be written, the agent sends the list to its members at each lease. It is a call of its own, since a member of the last release would refuse a lease with a new field.

**Left open.** A member that starts on such a disk has the old list until the next lease, which is up to 10 s by default.

**Test.** `member` `TestAMemberTurnsAwayAClientThatNoFileNames`.
