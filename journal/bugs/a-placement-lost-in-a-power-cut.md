# After a power cut, a local fleet never started its members again

**Found by** a model tester of the core, on a file system that it shut down with no flush.

**How it showed.** `up` never ended. The operator asked the scheduler to start each member twice a second, and each call succeeded and did nothing.

**Cause.** On one host the simulated platform does not sync a volume's placement, so a recent one came back empty. The scheduler's own record had the
address, so it took the start for done.

**Fix.** A start always places the volume again. That keeps an address which the machine still has. Syncing the file would have mended only a power cut, and
not one that is damaged or deleted.

**Test.** `scheduler` `TestAStartGivesAMachineThePlacementThatItLost`.
