# The API did not follow an operator to a new host

**Found by** a model tester of the manual and public reports.

**How it showed.** After `operators replace --host`, `operators.json` kept the dead address, even in new credentials. A call at the new one failed on the certificate's name.

**Cause.** An operator's first address is its name, and only Requorum's own dialler knew where that now leads.

**Fix.** An operator certifies both hosts when it starts. Every command lists the present addresses in `operators.json`, with the first ones beside them, and the Go client reads that file at each call. With that alone, a command just after the move still missed it. A replacement told the other operators in turn, and now tells all at its start.

**Cost.** A command of ddde32ba that reads such a file can't call a moved operator that has never run a later release.

**Tests.** `cli` `TestTheAPIFollowsAnOperatorFromHostToHost`.
