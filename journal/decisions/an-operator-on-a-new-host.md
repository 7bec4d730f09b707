# An operator on a new disk or host

**Problem.** The install deleted the only other copy of an operator's credentials, and the manual asked for them when its disk was lost. A new address was worse.
It is in every part's settings, in the ledger's membership and in the certificate, so one lost host meant stopping all operators, a rescue, and a restart of every machine and gateway.

| option | why not, or why |
| --- | --- |
| Keep the spare directories | Each has a replica of the first, empty ledger, and a certificate that runs out. It does nothing for a new address |
| Ask for names in DNS | They work, and always did. But a fleet that was made with IP addresses has no way there, and DNS may die with the zone |
| Record the addresses in the ledger, and change the replica's peer URL | The new address is needed most when the ledger has no quorum. Every list of operators, in six packages, would have to change while it is in use |
| **The first address stays the operator's name, and diallers look up where it leads** | Chosen. No list, certificate or membership changes. Kubernetes does the same with a Service |

A move is a host and a time, and the later one wins. Only an operator's word is taken, and only the replacement gives it, so a directory that is made and never started changes nothing.
Operators exchange moves twice a second, and machines and gateways ask every 5 s. In the test that moves all three in turn, each worked again 0.7 to 1.8 s after its start,
and every machine had found it within 10 s.

A move decides nothing about safety. The replacement has no replica, so it joins as a learner under a new ID, as any empty disk does. A predecessor that wakes stops once it hears of the move.

**What is left.** A part that is off while every operator moves knows no address that works. A machine or gateway then joins again, since a token carries the moves. A predecessor in that position reaches nobody, and runs on idly.
