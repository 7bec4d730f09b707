# A copy followed a log that was gone

**Found by** a model tester of the clients.

**How it showed.** The old cluster was restored from its own snapshot while its copy followed. `adopt status` said lag 0, and `backup` exited 0 with none of 20 later writes. With 700 writes the new log passed the copy's index, and was spliced on.

**Cause.** The restored cluster has the same ID, and its log begins again at 1. Only indexes were compared.

**Fix.** An entry adds one revision at most, so the old cluster's index and revision say whether it can have come from the copy's. `adoption.Reach` has that rule. A restore ends every seat, so an attempt applies the rule when it begins, after it has added a seat, and after an override of the copy. A breach gives the adoption up. `backup` applies it each time.

**Not chosen.** To check at every look. That adds entries to the old log, and would give up a copy that only differs before `cutover` could name the key.

**Limit.** Entries that write nothing leave slack. A restore that skips fewer writes than that is found only by the cutover, which compares every key.

**Tests.** `adopter` `TestAnAdoptionEndsIfTheOldClusterHasAnotherHistory`. The tester's case now fails in its set-up, since the unused copy is deleted. With one earlier call at the new address, it shows the adoption given up and `backup` refused.
