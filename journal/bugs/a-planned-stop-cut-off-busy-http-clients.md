# A planned stop cut off HTTP clients between two requests

**Found by** a model tester of the clients. Stock etcd does the same, but there the tenant chooses when it restarts.

**How it showed.** Of 12 busy clients on kept connections, 8 lost a call in four rolls, with no word of whether it took effect. `docs/tenants.md` says that calls finish.

**Cause.** A member waits 0.5 s for the gateway to hear that it stops, and then closes its idle connections. No reply in that time said `Connection: close`, so a client could be just sending its next request.

**Fix.** Every reply in that time says so. The client dials again, and the gateway gives it another member.

**What is left.** A client that is silent for that half second and sends just as its connection closes, as with any HTTP/1.1 server.

**Cost.** A client that dials the member itself makes a connection for each call, for 0.5 s.

**Test.** `TestAStopTellsABusyHTTPClientBeforeItClosesItsConnection` failed in 9 of 10 runs without the fix. The tester's script now lost none of 16,004 calls.
