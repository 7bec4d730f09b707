# hang-15: racing operators could put two members on one machine

**Found by** [the control plane's fault tests](../decisions/control-plane-faults.md).

**How it showed.** Two operators that both think they own a cluster see different loads, and send its two volumes to the same two machines crosswise. If each won one call, both volumes ended on one machine.
No write was lost, and once the cluster was healthy one member was moved off.

**Cause.** A call's only precondition was its own volume's version.

**Fix.** A call that puts a volume on a machine names the other members that its caller does not know to be there, and does nothing if one is, or is on its way. So retired volumes
don't count, and a cluster that is down can still share a machine by choice. On plain hosts each operator has its own driver, so the machine makes the check.

**The same in zones.** With only that, seed 76 of the seeded tests of a zone's absence failed: racing operators had given one zone three of five new members. Before, two had shared
a machine, and moving one off had hidden it. So a new member's machine now goes on record before its volume is made, as `apply` already did for a cluster's first members.

**Options that lost.** A record of each choice puts a write of the ledger before every attach of a cluster that is down, and a late call still overtakes the next choice.
On plain hosts, a check in the ledger comes after the directory is made, and a directory with no row is put on record by the machine's next listing.

**Tests.** `TestRacingOperatorsPutNoTwoMembersOnOneMachine`, `TestRacingOperatorsSendANewMemberToTheSameMachine`, `TestAClusterThatIsDownStillSharesAMachineByChoice`, and the platforms' contract.

**Cost.** The loser of a race asks again, and a new member takes one more write of the ledger. The call has a new field, and `disks/make` a second version.

**Limits.** A race over volumes that move can still give a zone more than its share, which rebalancing mends. A call that is held up until after a new member has been recruited does not name that one.
