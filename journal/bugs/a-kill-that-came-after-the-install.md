# A test's kill came after the install

**Found by** a run of CI at a load of about 380. `TestACrashDuringASnapshotInstall` waited two minutes for a second snapshot that was never sent. No write was lost.

**Cause.** The test, not the product. The files' times show that the first snapshot had arrived and been installed 0.8 s before the test got to kill the member, so it needed no other. The first guess was a leader
that does not send again after a failed transfer; the member's log was in step with the leader's.

The same reading showed that the first kill often came too early: it waited for a name with `tmp`, and every boot makes `tmp.summed`.

**Fix.** The test outruns the follower before each kill, and waits for etcd's own name for a transfer. Its limits, data and checks are unchanged.
