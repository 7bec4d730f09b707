# hang-21: `plan` panicked on a volume that was not listed

**Found by** a model tester of the day-to-day commands.

**How it showed.** Two volumes were deleted from outside. `explain`, `plan` and `override` then panicked in every operator, so the cluster had no way back.

**Cause.** The planner that `Assess` builds had a nil map for its timers, and the timer for an unlisted volume wrote to it.

**Fix.** `Assess` gives it an empty map.

**Test.** `TestVolumesThatAreNotListedCanBeAssessed`. That timer has since gone too, so the test fails only with both it and the nil map put back.
