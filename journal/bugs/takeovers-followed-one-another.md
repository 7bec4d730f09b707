# Takeovers followed one another

**Found by** CI, where a replica took over 15 s to answer in one of 24 runs of `TestARescueOfTheDisksThatATakeoverLeftBehindLosesNothing`.

**How it showed.** The first guess was a request that Raft had dropped, and that was waited out. No stack showed one. But 9 of about 250 runs had a third takeover, and with random pauses put into the takeover some had four. Each throws the learners out again. The slowest run took 11 s, so the whole stall was not repeated.

**Causes.**

- A leader that met a later seal took any quorum that the holders had heard of for its own. So a rescued replica sealed the holders against a ledger that worked, and then gave way to it. That ledger waited 3 s for the rival, and took over once more.
- A survivor replays its log through the old voters, and did not hear those. If it had taken 0.7 s to restart, it took the ledger over from itself. If etcd took 5 s to start, it did so for ever.

**Fix.** A leader discounts the holders' word only if it is confirmed, and their floors are of no later epoch. Only the voters of a replica's own generation count, and one that begins a generation waits for itself.

**Also.** A replica whose etcd had yet to start cost each peer twenty handshakes a second, since refused streams closed their connections. And a late call could write an operator's holder after it was closed, which failed a test's clean-up.

**Cost.** None.

**Tests.** `TestARescuedReplicaTakesNothingFromALedgerThatWorks`, `TestASurvivorThatIsSlowToStartDoesNotTakeOverFromItself`, `TestAClosedHolderWritesNothing`.
