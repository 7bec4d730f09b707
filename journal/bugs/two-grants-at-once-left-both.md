# Two grants of one range at once left both

**Found by** a model tester of the clients.

**How it showed.** In a role with two permissions from one first key, `read` and `write` were granted on one range at once. 49 and 62 of 300 tries left both, and a third more failed one grant.

**Cause.** One grant came between the other's revocation and its second grant, and found nothing to replace.

**Fix.** [Those two now go into the log together](a-narrower-grant-denied-its-users.md). The last entry is then such a pair, which leaves one permission, or a grant that looks afterwards. On the rerun all 300 left one, and none failed.

**Test.** `member` `TestTwoGrantsOfOneRangeAtOnceLeaveOne`.
