# A release that crashed after serving reached every member

**Found by** a model tester of upgrades and maintenance.

**How it showed.** Members of a new release died 8 s after each start. The upgrade never stopped, and all the sound voters were restarted on it.

**Cause.** The rollout forgot a restart at the first sight of its member serving.

**Fix.** It follows the member's start counter for 10 minutes more, and stops at the second further start. One may be a reboot or a new quota. Two of those in a row now hold an upgrade up for 10 minutes. The rollout still widens as soon as a member serves, so a slow crash stops only what has not been restarted by then.

**Test.** `detect` `TestARolloutStopsAtAMemberThatKeepsCrashingAfterItHasServed`.
