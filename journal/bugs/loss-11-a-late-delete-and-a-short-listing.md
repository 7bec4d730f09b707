# loss-11: a late delete destroyed a namesake's volume

**Found by** a model reviewer of the code's design. A model tester of the control plane reproduced both cases.

**How it showed.** An operator was paused while it deleted a cluster, and woke after the name was in use again. Its delete destroyed a live volume. A woken
operator also struck volumes from the record that still existed and served.

**Cause.** Volume names began again at 1 for each cluster, and a call to the scheduler named nothing else. Absence from a listing counted as destruction.

**Fix.** Names carry a tag of the cluster's UID, calls name the version that they expect, and an unlisted volume is asked for by name. See
[a call is for one volume](../decisions/namesakes.md).

**Tests.** `TestNamesakesShareNoVolume`, `TestALateCallDoesNothingToAVolumeThatHasChangedSince` and `TestAVolumeThatIsMissingFromAListingIsNotTherebyDestroyed`.
