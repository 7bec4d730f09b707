# An empty member of a copy took writes of its own

**Found by** a model tester of adoption.

**How it showed.** Clients used members' own addresses, and a new member started at one. Of 1,953 acknowledged writes, 4 were only in the copy, under revisions that the old cluster gave to others.

**Cause.** The member asked whether it followed before the gate. It had no database yet, so it said no. The call then waited at the gate for the promotion, and was proposed.

**Fix.** A member that does not yet find itself in the membership first waits for a round, for streams too. Its database comes before that entry.

**Option that lost.** To refuse every unmarked change as it is applied. A member of the last release would apply the same entry, and the two would differ.

**Cost.** One lookup in the membership for each call.

**Test.** `member` `TestAWriteThatWaitsAtANewMemberOfACopyGoesToTheOldCluster`.
