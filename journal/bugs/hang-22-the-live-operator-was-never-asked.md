# hang-22: agents never asked the live operator

**Found by** a model tester of the control plane, and one who followed up leads from the code.

**How it showed.** With `lease: 3m` and one dead operator, or with only the last of five alive, leases ran out. A paused cluster that was short of a member then
shut, though it and the ledger had their quorums.

**Cause.** An agent asks one more operator after each sixtieth of the lease, gives up after 3 s, and begins with the same one again.

**Fix.** The wait between two operators is cut so that all are asked within the 3 s, and a call that none answered moves the start on by one. Requests for
certificates and for the standing of mirrors go the same way.

Both fault scripts had passed before this, once [the wardens](../decisions/wardens.md) granted leases too. That hid the cause, which a reader of the code found still there.

**Cost.** With a lease over a minute, or more than three operators, a busy operator's renewals go to a second one sooner.

**Tests.** `TestOneRenewalReachesTheLastOperatorWhateverTheLease` and `TestASlowLastOperatorGetsItsTurnToBeAskedFirst`.
