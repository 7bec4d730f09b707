# A check of polls, verdicts and writes that are proposed again

Reads had stopped committing, lost writes were proposed again, running members rejoined, and a zone was called dead after 150 ms. A model that wrote none of that
code checked it with the [outside recorder](independent-check.md), on builds from bda9db0 to ea153c2, on one busy 32-core VM. It then wrote the small fixes below, except the first.

## Method

Each run is a new fleet of three or four small clusters. Stock clients use the stable address and every member's own. These faults were added to the recorder's.

| fault | what happens |
| --- | --- |
| Stalls | A zone is stopped, unplugged or cut off for 0.1 to 3 s, up to eight times in a row. It may hold the ledger's leader, and a recovery may be under way |
| Elections | One or two members are killed or stopped, six times in a row |
| A whole cluster away | Every voter is cut off together, or is paused and wakes before its agent, while clients still reach it |
| Power | Each host has an ext4 file system of its own. That is shut down without a flush as a survivor logs its freeze or its carry, so all that was not synced is lost |
| Upgrade | Hosts go from 9e8158b to the new build two at a time, with the faults above in between |
| Adoption | Operators, old members and new members are killed or stopped as a step of a cutover is logged, from etcd 3.5, 3.6 and 3.7. Clients write at both addresses |

| | |
| --- | --- |
| Runs; on plain hosts; upgrades; adoptions of three clusters | 36; 12; 4; 5 |
| Faults, counting a row of stalls as one | 844 |
| Acknowledged writes; of those, on the last build | 743,474; 109,145 |
| Reads; watch events; leases | 661,662; 3,533,312; 32,829 |
| Overrides and restores in place; writes that they gave up, all past the guarantee | 52; 6,685 |
| Restores, all of which matched the record | 41 |

No run lost a write without an override, applied one twice, gave a stale read or showed two writers. A second recorder lost none of 683,349 writes in nine runs, outside what overrides gave up.
One record was doctored in 15 ways, and the judge found each. Kubernetes, large databases, adoption with auth on and a disk that tears a sector were not checked.

## What it found

| how | fault | outcome |
| --- | --- | --- |
| Reading, then a test | On local volumes a poll needed no sync. With one disk taken from a live machine and one mirror sealed, the old voters answered reads. 9e8158b refused them | [Every poll syncs](polls.md), since 76df6a7 |
| Three runs | A deposed leader was an override's source, and kept writes whose second proposals the majority had committed. One transaction took its other branch. `salvage` printed 28 such writes as lost, and exited 0 | [Fixed](../bugs/salvage-after-an-override-to-a-deposed-leader.md). All were past the guarantee |
| Seeds | An override deleted the mirror of a generation that never opened, which was the last copy of acknowledged writes | Fixed in fee0782 |
| Seeds | After a rebuild of the ledger, an override opened without reading a volume that had returned during its detach | Fixed in 81d3ca5 |
| Seeds | A second rebuild used a generation's number again, since that one's data was on the wrong volume | Fixed in 394a71b. By reading, it still can if nothing in reach shows that generation |
| Reading | A new agent took a state file that its predecessor had not synced for durable | Fixed in 5191f19 |
| Reading | A poll's answer read the term before the mirrors, which a rejoin forgets | Fixed in d9e1359, with no test: the window is too narrow to hit |
| One adoption | Before the cutover, a watch "from now" began in the past, as it does on the old cluster itself | Open |
| Two seeds | A generation with a quorum was closed 0.1 s after a brief partition had ended | Open. It costs no write |
| One of 12,000 new seeds with a disaster | A ledger with no floors went back to before a cluster's first opening, and began it anew | Within [the ledger's limits](../../docs/reference/limits.md#the-ledger) |

No run of the recorder would have found the first: none takes a disk from a live host. The seeds killed the process at such a detach, and the member's test froze a voter first. Both had taken on the assumption that they were to check.

The judge was wrong three times. It took a lapsed override for one that had opened, and a restore into an earlier history for a loss that was overstated. It also rounded a restore's time to just past the listed moment.

## Tests that had been changed

| change | verdict |
| --- | --- |
| Any fault during a look excused an override from hearing the members that it gives up, and a pass with no look was never checked | Too wide. Only a member that has itself fallen silent is now left out |
| A leader in a place that is called down may be forced | Narrowed: its agent must really be silent, and the alarm must come from a voter outside |
| A verdict on a keeper excused a forced generation | Removed |
| An old ledger that had asked for the archive was not judged | Narrowed to a rebuild from it, with no trace of a later generation in the store |
| A generation that storage has erased is not judged | Narrowed: the archive and a volume's copy of the record are traces too |
| A rebuild forgets an override beneath a lapse | Stricter than before |
| A swapped volume excuses a promise that was not brought; a blank source may be deleted as its rewrite ends; a choice among copies names its missing volumes | As strict as they should be |
| The starved host had lost its racks and its shortest waits | Restored, and they pass |
| The least downtime is now `suspectAfter`; a frozen member keeps its clients for 2 s | Each follows a change of the product |
| The survivors' clients rest for 5 ms between rounds | Lighter. Both tests passed three times of three without the rest |
| `zone-stalls.yaml` strikes at 20 s and not 5 s | Lighter: it no longer times a stall just after a bulk load |
