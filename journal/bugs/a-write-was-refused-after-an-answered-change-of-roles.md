# A write was refused after an answered change of roles

**Found by** a model tester of the changes since ddde32ba, with machines 10 ms apart.

**How it showed.** A role was added at a follower. After the answer, 30 of 30 puts at the leader got `revision of auth store is old`.

**Cause.** A write makes no round first, and names the revision of the users that its member has applied. A follower that counts itself answers before the leader has applied. A follower that was behind has always refused in the same way.

**Fix.** That refusal changes nothing, so the call is judged and made once more, after a round.

**Cost.** Such a write takes two entries.

**Test.** `TestAMemberThatIsBehindAnAnsweredChangeOfRolesRefusesNoWriteForIt`.
