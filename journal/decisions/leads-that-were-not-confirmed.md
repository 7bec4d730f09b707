# Leads that were not confirmed

Model testers and reviewers left these. None has been repeated on the real programs, so none is a known issue.

| lead | what is known |
| --- | --- |
| A zone that could send but not receive left a cluster blocked for 72 s, with its mirror released | It was seen once, and twelve aimed tries did not repeat it. That zone's own operator hears no keeper, and its write to the ledger can still arrive. A round trip to the ledger before each release would close that. No write was lost |
| `report` omitted outages in four runs, three of them with power cuts | `served.json` is never synced, and the tester's mount options dropped more than most would. One run was not explained |
| Three flags of the checker about lost alarms | They were not traced. The others of that kind were the harness's |
| After a restore is undone, `salvage` prints kept writes unmarked, and calls the old mirrors rolled back | It was seen once. The command exits 3 there |
| Request IDs begin at the clock's time, so a clock that steps back could repeat them | Stock etcd does the same. A member's gate opens only after it has applied its old entries |
| After a rebuild and a repeated `delete`, the name came back as a blocked record of generation 0 | It was seen once, and its cause was not found |
| A blocked cluster's majority that returns just after `delete` could take writes that are then destroyed unstored | It comes from reading. A tester's deletions that raced the end of a block lost nothing |
| `keep` may archive its source's tail without the guard against another history, and a Kubernetes deletion checks nothing for an unproved record that never opened | Both come from reading |
| A refused `EtcdCluster` became `Adopted` when the live etcd at its address restarted | It was seen once. It is probably [the etcd that can't be asked](../bugs/a-second-adoption-adopted-nothing.md), met by the controller's retry |
| Before a cutover, the relay may keep stock etcd's faults with a cancelled `Lock`, a reused watch ID and a silent `Observe` | It comes from reading |
| A grant or lock that is sent before a new leader's first heartbeat may not be proposed again, and `Resign` with lease 0 may grant a lease during an override's wait | Both come from reading |
| Four flags of the checker about time-outs, under slow disks, dropped packets or a killed zone | They were not traced |
| Agents log a gap in the archive across overrides and restores in place | The warnings may be false |
| With no spare machine, a hung joiner's successors go to the same machine and fail, so the third voter could return up to an hour after its disk has | A tester saw the longer waits begin |

Two groups of tests fail under the race detector on about one core, and did at 0fae1978 too. `TestAFollowerKeepsUpWithThousandsOfRenewalsOnOneStream` meets etcd's limit of 7 s on a renewal. The ledger's tests run out of their minute when sixteen ledgers share two cores. Neither has failed in CI.
