# Tests with two fleets waited for each other

**Found by** a model that read the tests.

**How it showed.** A test that starts several fleets took a place for each, and kept them all until it ended. On fewer than 16 busy cores there is one place, so it waited for itself until its ten minutes were over. On 32 there are four, so four such tests could do that to each other.

**Fix.** All of a test's fleets share one place.

**Test.** `drilltest` `TestATestWithTwoFleetsNeedsOnePlace`.
