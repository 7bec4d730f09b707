# An outage was dated from the machine's boot

**Found by** a model tester of upgrades, once.

**How it showed.** After an upgrade, `report` listed an outage that began when the machine had booted.

**Cause**, by reading. A member notes when it last heard a leader on a clock that starts at the boot. A goroutine set the first value, and a state that was sent before that had been quiet for the machine's whole uptime. The agent took that for when it last served.

**Fix.** Quiet counts from the first time that it is asked for.

**Test.** `member` `TestAMemberThatHasJustBootedHasNotBeenQuietSinceItsMachineDid`. The race itself was not seen again.
