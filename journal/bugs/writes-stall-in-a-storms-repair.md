# Writes stall in a storm's repair

**Found by** running `scenarios/storm.yaml` on one 32-core host, after many fixes.

| build | what happened |
| --- | --- |
| New, just after CI had deleted gigabytes | For much of the repair most clusters were not writable. It was stopped after 138 s, before its checks |
| ddde32ba | Nearly all were at full size after 74 s. It was stopped then, before its checks |
| New | The first outage ended within 0.68 s, and none of 88,994 writes was lost. But later stalls came to 27 s at the 99th percentile, and one cluster that had kept its quorum got a new generation, so the drill failed |

**Suspects.** All 510 members share one disk, which [has jammed before](../decisions/a-storm-on-one-disk.md). The fixes also add work to it: rejoins and mirrors keep more log, a manifest takes one more sync, and the store hears of each opening.

**What whole runs showed.** On a fresh host, three runs of each build in turn passed every check, with the same CPU time and [no stall in either](../../docs/reference/performance.md#the-storm). So the guess that the fixes had made it worse was wrong. A fourth run of the new build, on a host that withheld up to a fifth of its CPU, passed too, with stalls of up to 1.9 s that began before the fault.

**Cause.** Probably the known jam of one shared disk: both bad runs came minutes after gigabytes had been deleted from it. That was not shown, and the jam stays in the known issues.
