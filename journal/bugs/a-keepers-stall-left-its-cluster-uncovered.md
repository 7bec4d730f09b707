# A keeper's stall left its cluster uncovered

**Found by** a model tester of the hot recovery.

**How it showed.** The keeper's zone stalled for 0.3 s, and the majority's zone was lost just after. The cluster was blocked, with one mirror released and the other still attaching.

**Cause.** The old mirror was released at once. With its member going again the cluster was no longer urgent, so the look that puts the new one in force waited a second.

**Fix.** A mirror that is attaching brings a look at once. If the other voters can go on, the old one also stays in force until then, for a second at most.

**Wrong guess.** The first try hurried that look only when no recovery was under way, and the fault still showed: the stall's own hurried look counts as one.

**Cost.** When a keeper dies, its member stalls until the successor is aligned. In a storm, clusters that replace a mirror are looked at sooner.

**Tests.** `plan` `TestAStalledMirrorStaysInForceUntilItsSuccessorIs`; `detect` `TestAMirrorThatReplacesAnotherIsConfirmedWithoutDelay`.
