# A second click did not show the cluster

**Found by** a rehearsal of CI, in which `TestTheConsoleAgreesWithTheCommands` failed as it had [once before](the-console-let-a-cluster-slide-off-a-phone.md).

**How it showed.** On a narrow screen, the chosen cluster's card never came into view.

**Cause.** The console stops following a card once the page has scrolled, and began again only when the address changed. A second click on the same cluster changes none. The test clicks until the evidence shows, so on a slow host it can click once too often, which scrolls back to the map. That this is what the failed run did is from reading. A look that fails has the same effect, since the shorter page scrolls by itself.

**Fix.** A click on a link to the chosen cluster shows it again. A page that shrinks for an error does not count as scrolled.

**Test.** The same test now always clicks a second time, and failed that way before the fix. The case of the error has no test.
