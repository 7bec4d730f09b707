# A founder was not shown an adoption's cause

**Found by** a model tester of the clients.

**How it showed.** After an adoption was given up, `adopt status` in the directory that `up` or `init` made said "only an admin is shown the cause". The operator's log sends an admin to that very command.

**Cause.** Commands that only read use the least privilege that the directory has, and a founder's has a viewer's certificate beside the admin's.

**Fix.** `adopt status` uses the most. No other reply is cut down for a viewer: the other checks of a caller's role refuse, or concern provisioners and agents.

**Test.** `cli` `TestAdoptStatusAsksWithTheMostPrivilege`, which failed first.

**Cost.** None.
