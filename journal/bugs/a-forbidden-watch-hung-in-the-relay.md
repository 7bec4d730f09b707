# A forbidden watch hung in the relay

**Found by** a model tester of the clients, as a lead.

**How it showed.** Before a cutover, with root's password changed, a watch from now on a key that its user may not read got no answer. Nor did any later request on that stream.

**Cause.** The relay first learns the old cluster's revision, so that the watch shows no earlier write. It reads that as root, and failing that it read the watch's own key as the client. It took every failure for a passing one, a refusal too. A void token did the same.

**Fix.** The second way is now the empty transaction through the log, which needs no login and no right. The old member then refuses the watch in its own words. Passing the watch on after a refused read would have been shorter, but a right that is granted between the two would let it begin in the past.

**Test.** `oldetcd` `TestAForbiddenWatchIsRefusedAfterRootsPasswordHasChanged`, which timed out first.

**Cost.** While the fleet's login fails, each watch from now adds an entry to the old log.
