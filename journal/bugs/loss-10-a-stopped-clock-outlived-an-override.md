# loss-10: a paused majority took writes after an override

**Found by** a model reviewer of what the code assumes of its platform.

**How it showed.** Two of three members were paused with their clocks stopped, as a VM's can be. An override waited out their lease. When resumed, they
acknowledged writes that the new generation never had.

**Cause.** The lease was the only fence, and it ran on a clock that was assumed to count through a pause.

**Fix.** A fleet says whether its clocks run. Under `may-stop`, an override needs a sealed majority or `--confirm-stopped`. See
[a lease is a fence only if its clock runs](../decisions/what-an-override-waits-for.md#a-lease-is-a-fence-only-if-its-clock-runs).

**Cost.** On real platforms, more overrides need a person's word.

**Tests.** `TestRule11WhereClocksMayStopAnOverrideNeedsTheWordAndStillWaits` and `TestRule11ASealedMajorityNeedsNeitherWordNorWait`.
