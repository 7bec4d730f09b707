# A drain left a kept mirror, and said nothing

**Found by** a model tester of the fixes to drains, by reading, and shown on a local fleet.

**How it showed.** An override kept the mirror of a silent keeper. `drain` of that machine later exited 0, and `status` said "0 volumes left", while it
held what could be the only copy of the writes that were given up. On plain hosts, `machines remove` would have said to go on waiting.

**Cause.** The check for what can never leave a machine looked only at kept volumes.

**Fix.** It names kept mirrors too, so the command exits 1 and points to `salvage`. The mirror still does not move.

**Test.** `TestADrainNamesAKeptMirror`.

**Still open.** Neither a kept mirror nor a kept volume on a host's own disk is moved. No machine can send another a whole mirror or volume, so that would take a new transfer,
a check of the copy, and a change of the record that survives a crash at each step, all on what may be the only copy of some writes. `TestADrainMovesWhatAnOverrideKept` is the expected failure.
