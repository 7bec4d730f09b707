# Turning a rack off on purpose

**Problem.** A machine that was off for over 3 minutes had its members replaced, which copies up to 39 databases. So did one that was switched off without warning, after 12 s.
Nothing told a person whether a rack could be spared.

| option | verdict |
| --- | --- |
| `drain` | It copies every database, and again to fill the rack afterwards |
| `pause --fleet` | It stops recovery too, just when many clusters have no voter to spare |
| A setting for the wait before a replacement | It would also slow the repair of real failures, and moves no leader |
| **Make it one more health of a place** | Leaders and mirrors already leave a failing zone, and clients a sick one. The planner needed one new rule, to wait for a voter there |

That rule is asked only while the cluster has a quorum, so no recovery waits for a place in maintenance, and no safety rule knows of it.

The gateway moves a slow member's clients by itself, but holds back for up to 40 s if it has lately moved them, as it has when racks follow each other. So `begin` also has each member ask its clients to dial again.
