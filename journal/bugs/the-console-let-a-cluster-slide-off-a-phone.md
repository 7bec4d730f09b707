# The console let a cluster slide off a phone's screen

**Found by** CI, once in three runs.

**How it showed.** In `TestTheConsoleAgreesWithTheCommands`, the chosen cluster's card never came to the upper half of a narrow screen. The run did not record where it was, so the cause is from reading.

**Cause.** The console scrolled once, and only if the card began in the last third. The banner, the blocked clusters and the incidents are all above it, and grow on timers of their own.

**Fix.** It keeps the card in the upper half until the person scrolls.

**Test.** `acceptance` `TestTheConsoleKeepsAClusterInViewAsThePageAboveItGrows`.
