# A test read a floor without its lock

**Found by** the race detector in CI. One report failed eleven tests of the ledger, since it fails each test that is running.

**Cause.** `TestAStartFindsItsHoldersAtNewAddresses` stopped every replica, and then copied the floors of two mock machines
without their locks. A replica that stops gives its calls up, but a machine may still be answering one. Both sides of the race
were in test code.

**Fix.** The test reads through `machine.held`, which takes the lock. Every other use of that field took it already.
No assertion changed, and it costs nothing.

**Not the race.** In the same run `TestRestartsKeepTheirMembers` and `TestAZoneThatIsRemovedIsNoLongerWaitedFor` timed out. Each
writes straight after a restart, so the start, the election and the write must fit in one call's 15 s. With the detector on and
24 copies on six cores, 5 of 144 runs timed out. A stall was the first guess, but traces of the first test's slowest passes showed
steady progress, and a profile showed no hot spot. With a wait for `Ready` before the write, 0 of 96 runs failed. That gives the
start more time, so it is no part of this fix.

Those two tests now wait for the restarted replicas to be ready before they write, as the other tests of a restart do. Neither is about the speed of a start, and a start that never ends still fails them. With that, none of 96 stressed runs failed. A model that did not write the change checked it, and gave the zone test's second restart the same wait.
