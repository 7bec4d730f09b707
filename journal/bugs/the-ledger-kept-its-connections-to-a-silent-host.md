# The ledger kept its connections to a silent host

**Found by** a model tester of the control plane. After `operators replace --host`, with the old host silent, the new replica stayed leaderless in 3 of 14 runs.

**Cause.** A new replica knows no peer, so it opens no stream, and the leader posts its messages on pooled connections. Those that led to the old host had no limit but TCP's own, of minutes. Four of them stop every message to a peer.

**Fix.** The ledger dials as members do, and gives up a connection that has been silent for 5 s.

**Test.** `TestTheLeaderGivesUpItsConnectionsToASilentHost`.
