# A lost name kept the other old members running

**Found by** a model reviewer of [the stop of old members](old-members-outlived-a-cutover.md).

**How it showed.** If the first old peer's name did not resolve, as a dead pod's does not, no old member was told to stop. The copy opened, and the others went on giving stale `serializable` reads. An operator that took the adoption over could not open its seats either.

**Cause.** An operator finds its own address by the route to an old peer, and tried only the first.

**Fix.** It looks all of them up at once, and takes the first in order that has a route. The look-up ends with its caller's time. If none has a route, the opening tries again for the 10 s that it gives a silent member, where it used to go ahead at once.

**Test.** `adopter` `TestAnOldPeerWhoseNameIsGoneKeepsNoOtherRunning` failed with "no route". The loops of the tests beside it now have deadlines.
