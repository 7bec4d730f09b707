# Leads that were not confirmed

Model testers and reviewers left these. None has been repeated on the real programs, so none is a known issue.

| lead | what is known |
| --- | --- |
| A zone that could send but not receive left a cluster blocked for 72 s, with its mirror released | It was seen once, and twelve aimed tries did not repeat it. That zone's own operator hears no keeper, and its write to the ledger can still arrive. A round trip to the ledger before each release would close that. No write was lost |
| `report` omitted outages in four runs, three of them with power cuts | `served.json` is never synced, and the tester's mount options dropped more than most would. One run was not explained |
| Three flags of the checker about lost alarms | They were not traced. The others of that kind were the harness's |
| A token may end early, since a member asks the others for their logins only once, and news that it missed is dropped when it rejoins | It comes from reading. Neither can revive a token |
| After a restore is undone, `salvage` prints kept writes unmarked, and calls the old mirrors rolled back | It was seen once. The command exits 3 there |
| Request IDs begin at the clock's time, so a clock that steps back could repeat them | Stock etcd does the same. A member's gate opens only after it has applied its old entries |

Two groups of tests fail under the race detector on about one core, and did at 0fae1978 too. `TestAFollowerKeepsUpWithThousandsOfRenewalsOnOneStream` meets etcd's limit of 7 s on a renewal. The ledger's tests run out of their minute when sixteen ledgers share two cores. Neither has failed in CI.
