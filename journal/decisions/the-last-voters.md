# Where the time went when the last voters failed

**Problem.** A zone's loss costs about a second, because a surviving voter raises an alarm. With no voter to spare, nobody did, and timers stood in for the alarm one after another.

Figures are from `scripts/last-voters-drill`: one cluster of 1 MB at 100 writes/s on plain hosts, on a shared 32-core VM at a load of 30 to 60. Each is one run.

| fault | before | where it went | what replaced the wait | after |
| --- | --- | --- | --- | --- |
| The lone voter is paused | 10.0 s | 1.5 s until its agent stopped vouching, 3 s for a hung member, 3 s in case it had moved, and 2 s for a freeze | Its keeper says when it last saved. A process that has stopped is not asked to freeze | 1.4 s |
| The lone voter is lost | 4.9 s | 3 s in case it had moved, and then a second voter | The keeper's word. A rebuild opens on its mirrors | 2.1 and 2.3 s |
| The last two are cut apart | 11.5 s | 10 s for an election | Both say that they have just lost the other | 1.9 s |
| A machine is shut down, and then the zone dies | 172 s in an outside check, and over this drill's 60 s | The planner waited to move a volume that can't leave its machine | Such a volume is never taken for movable | 2.4 and 4.9 s |
| The survivor's disk is full | No end | Only another volume could take over as the source | The archive can. That alone gave 10.0 s, of which 7.4 were retries. A disk that is reported full now gets none | 2.1 s, by an outside script |

The target of 2 s is missed where the cluster is rebuilt from the archive. A second goes to detection and 0.4 s to the rebuild. In the traced shutdown, 0.7 s more
passed before the first decision, probably because the ledger lost its leader with the zone. The slower shutdown was not traced.

**The slower shutdown, traced later.** With verdicts on zones, the lost voter took 1.5 s and the shutdown 4.6 s, though its cluster had opened after 2.05 s. The gateway was waiting for routes
from an operator that had died with the zone. It now asks a second one while clients have no member: 1.9, 2.1 and 2.3 s, on 32 cores at a load of 85. Asking two at all times would double
what a storm of routes costs the operators, and giving up on the first would leave a sound operator for a dead one as often as the reverse.

## Who speaks for a lone voter

| option | why not, or why |
| --- | --- |
| Shorten the timers | An operator that is short of CPU would give up sound lone voters in a storm, and each would then be recovered cold |
| Heartbeats on the mirror's link | A new frame, which older keepers refuse |
| **Ask the keeper how long ago the last save was** | No write is acknowledged without one. A voter that still serves writes is never given up early |

That recovery is cold, so a database gets one more second for each 100 MiB, up to 3 s. A short pause should not cost a long boot.

Alarms from every voter were first taken to mean a cut. But after a break in the whole network every cluster says the same, just as it heals. So only fresh alarms count, and only with no voter to spare.

## Opening a rebuild on one voter

A rebuild from the archive waited for a second voter, which is a second copy of the whole database: 0.2 s here, and 16 s for 2 GB at 125 MB/s. The rule's reason was that
a lone voter needs an older base, and the archive is one. In 1,500 seeds, 988 such voters were destroyed as they opened, each with one of its keepers, and no promise broke.

**A wrong guess.** The drill first kept its voter alone with `requorum pause`, and measured 2.0 s for the paused one. The reconciler had just begun again, and held its first look back.
