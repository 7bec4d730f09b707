# A ticket in quotes was ignored

**Found by** a model tester of roles and orders.

**How it showed.** A portal sent its ticket as `jq .ticket` prints it, in quotes. Every call got 200, and a late repeat undid a later change.

**Cause.** The error from parsing the header was dropped, because an earlier release sends no header. A bad one so counted as none, and each attempt was given a new ticket.

**Fix.** Only a missing or empty header is none. Any other that is not a positive number gets 400, with the cause.

**Test.** `rpc` `TestATicketThatCannotBeReadIsRefused`.
