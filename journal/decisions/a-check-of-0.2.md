# A check of release 0.2

This check was aimed at the places where the parts of 0.2 meet, and at its two last features: standby clusters and the gateway that retries. A model that wrote none of the code recorded what clients sent and got back, and judged that against [the promises](../../docs/concepts/promises.md). The judgements are model-labelled. The machine had eight cores and a load of 10 to 100, and the fleets' disks were in memory, so no time here is a measurement.

**No acknowledged write was lost without an override, none was applied twice, and no read or watch was wrong.** The check found a second writer in the standby's first version, and replies in the wrong order at the gateway that retries. Both were fixed before those features reached main, and were checked again.

Two lesser faults are open, and are known issues: renewals that wait behind a flood, and a lone voter that is given up.

The last build was 31335157. Nothing that came after it was run.

## Method

**Plain hosts.** Each run is a new fleet of three small clusters on six machines in two zones, with a third zone for an operator. So every cluster has a majority in one zone, and can have a will. Each machine and operator has its own network namespace and ext4 file system, and a power cut shuts that down without a flush. The [outside recorder](independent-check.md) sends most of etcd's calls, and replays its record on a model.

In the first four runs of the gateway that retries, all of that load went through gateways. Five runs on hosts added a fourth cluster with auth on. On it, two users tried their own keys and each other's, and callers with another cluster's certificate or none tried to connect. Each lease had its own TTL, so that one granted twice would show. Watches came and went on raw streams, which only the gateway could resume. In the last three runs, that cluster's members were confined to one busy core, and flooded with 2,400 writes a second. Plain puts did not overload them, so in two runs each write also compared a range of some thousands of keys.

**Two local fleets,** for standbys. Clients wrote and read at both fleets throughout, at the gateways and at every member's own address. The standby had to answer nothing before its promotion, and the source nothing afterwards. Every write up to the guaranteed revision had to be there, under its own revision.

| runs | builds | faults | acknowledged writes |
| --- | --- | --- | --- |
| Hosts: wills, power cuts, damage, overrides, rebuilds and an upgrade (4) | 4ab9ca15, a7aa7b0d | 28 | 13,960 |
| Hosts, with `gateway: retry` (4) | Two before it landed, then 0cb26f39 and 9e238985 | 93 | 60,750 |
| Hosts, with floods and power cuts (3, two of them with `gateway: retry`) | 31335157 | 34 | 84,444 |
| Standbys (11) | Nine before they landed, then two on 9e238985 | 58 | 76,324 |
| The witness's `zombies`, `tail`, `override-then-return` and `old-and-empty-disks`, for safety only | 9e238985 | Not counted | 103,494 |

A fault on hosts is often a whole sequence. Those eleven runs had 68 power cuts, 93 new generations and 19 overrides. They compared 91,397 reads, 534,887 watch events and 33 restores with the model, and judged 9,780 leases and 8,987 readings of a lock's queue.

## The promises

| promise | what was aimed at it | result |
| --- | --- | --- |
| 1. No write is lost; 4. The freshest log is kept | A zone loses power, and then its heir or the will's standbys do. Every host loses power. Power fails during a copy. Index files and databases of 18 MB or more are spoiled after a power cut, five times | No write was lost. Both damaged databases were found, and no damaged row was served. Promise 4's wording failed once, as the last finding says |
| 2. Its guarantee is true | The heir and its standbys lose power, the old majority returns, and the cluster is overridden. The same with every disk of the ledger lost and rebuilt | Held. The overrides gave up 931 writes, all past their guarantees |
| 3. One writer | The heirs return after those overrides. A will takes effect just after `upgrade finish`, in a fleet that began on 35b5c1e1. Sources return after 32 promotions | Held, but for the first finding |
| 5. Reads and watches | All of the above. At the gateway that retries, members are also killed, or paused and woken, and clusters change between `pass` and `retry` | Held |
| 6. Leases and locks | All of the above, and `limits` of 3 to 25 writes a second beside elections and stalls. Floods, in which a member is killed | No lock had two holders. The limits refused about 5,000 grants and 59 calls of `Lock`. None of 5,654 writes that were refused in the first eight runs was applied, nor any of 47,061 in the floods. But see the third finding |
| 7. Nothing is guessed | `audit` after each run | Held |
| 8. A tenant reaches only its own cluster | Callers with different rights through one retrying gateway, and a rotation of the authority that had begun | No call had the wrong rights |
| 9. A restore gives the keys as they were | A restore of each cluster to a random revision, after each run on hosts | All 33 were exact |
| 10. Adoption | Only the outside scripts, below | |
| Stored data opens | `test/formats`, on 0cb26f39 | What 2d3517c, 9e8158b, ddde32ba and 35b5c1e1 stored opens whole |

Standbys followed their sources through recoveries by will, an override, a restore in place, a rebuild, a new backup key and `gateway: retry`. A source's deletion was reported, and its namesake was not followed unasked. They also outlasted their own fleet's loss of two zones, of all their volumes and of its ledger. Sources stayed shut when they returned from a kill or a pause, also with the standby's store out of reach. That held after a rebuilt ledger, an empty store, wiped volumes, an override and a restore in place. A promotion lost at most the last 7.4 s of writes.

## Findings

| finding | outcome |
| --- | --- |
| **A second writer.** After a promotion, a new fleet on the source's store ran `restore --all`, as the page on a lost site says. It opened all three sources under their own names, and acknowledged 1,044 writes beside the promoted standbys. That is the usual sequel of a lost region, in which some tenants have standbys and the rest are restored | Fixed before 1bdf1e8f. The restore now exits 3, whether the standby's store is in reach or not. So do a restore of one cluster and an override |
| **Replies in the wrong order.** After a member's loss, the gateway sent a stream's unanswered renewals again in the order of a map. A client that pairs replies by position took one lease's TTL for another's, five times in one run | Fixed before ad5fe46d, and not seen in the four later runs |
| **Renewals wait behind a flood.** In one run, a session of 15 s lost its lease though its Go client was renewing it. That run was repeated with 24 more clients, which recorded their renewals. Those that were answered came up to 14.8 s apart, and clients gave up 48 leases of 8 and 15 s. None was given up before its TTL had passed. The cluster still had all 31 that it could be asked about, so the first loss probably followed its client's giving up | Open. The likely cause is that a renewal waits until the member has applied its backlog. That was not traced. Both runs used `gateway: retry`, and neither `pass` nor stock etcd was given that flood |
| **A lone voter is given up, with its longer log.** An heir had opened, and both its mirrors' keepers lost power. It was given new mirrors 5 s later, and still committed nothing for 7 s. The operator then marked it as failed, and recovered the cluster from a new mirror's log, which ended at entry 785. The voter's own was sealed and sound, and ended at 1037. The last commit was 784, so nothing acknowledged was lost, and the brief's promise held | Open, and seen once. Release 0.1 has the same rule for a slow voter, and promise 4 makes an exception only for a damaged log. The stall was not traced |

These were flagged, and are not new faults:

- Four writes came back under new revisions after an override. Each was past the guarantee, as the limits allow. The recorder does not know that limit, and also flags the reply of such a transaction.
- An agent logged a gap in the archive after 17 of the 19 overrides, as in the earlier checks.
- `report` lacked three outages that spanned a rebuild of the ledger.
- Two clusters were down for 28 to 30 s after a power cut of all their voters, while their keepers were off. That fits the wait of 25 s for a silent keeper.
- The first run of standbys seemed to lose nine writes. The harness had listed the keys before it stopped its writers. In the first three, it probably also left the ledger's disks in place, so their rebuilds were easier than meant. Later runs deleted them.

One oddity remains. If the ledger of a promoted standby's fleet is rebuilt, `standby status` can show the cluster as `Following` until `promote` is repeated. It serves meanwhile, and the repeat made no second override and lost nothing.

## The outside scripts

Of the 369 scripts that show earlier faults, 167 were run once each, on 9e238985, and 166 passed. The other, `two-stalls-in-a-row-leave-a-gap`, failed in its set-up, which depends on a race, and was not run again. A pass was not checked for whether its trigger still lands.

| folder | run |
| --- | --- |
| `backups`, `checked`, `hot-recovery`, `wrong-answers` | All |
| `access` | 6 of 16 |
| `last-losses` | 14 of 15 |
| `losses` | 29 of 31 |
| `more-wrong-answers` | 54 of 55 |
| `day-two`, `grey-failures`, `heavy-calls`, `other-promises`, `outages`, `real-outages`, `real-size`, `scale`, `tenants-and-files` | None |

Those that were left out of the folders about losses and wrong answers are `an-adopted-lease-begins-short`, which takes six minutes, and three [whose set-up no longer holds](scripts-whose-set-up-no-longer-holds.md). The rest did not fit. None of the six scripts of pressure was run, since each needs six cores of its own. Nor were the witness's other ten cases.

## Tests that had been changed

Every change to an existing test from e51fbb0d through 1f9aebe8 was read.

| change | verdict |
| --- | --- |
| e51fbb0d: a meter connects before the crowd | Every assertion remains. One handshake under that crowd is no longer bounded to 3 s, which no test was about |
| 592f6f2f: a harness waits for a log's lock | As strict |
| 92c07866: a leader is stopped only once its log has the tail | Stricter. Only the set-up is tried again |
| 4ab9ca15: a cluster is judged once its damaged row is found | Stricter, since the volume must now leave. The wait for full size begins later |
| b8e9f9ff: a reply drips out of step with the looks | Stricter: 65 s, where it had 120 |
| b8ce2233: the known bug of a copy's memory is now an assertion | Stricter |
| 5ca8cd89: a drill need not see all mirrors at one look | **Lighter,** since mirrors that keep moving could pass. 503eeb7e brought the old check back, except for drills with several shards |
| 20183de5 and d632d1b6: CI is split in two | **Lighter.** `.ci/run` no longer runs the full seeds, the drill on Kubernetes, or the fleets of `test/acceptance` and `test/faults/control`. They need `.ci/run large` |
| a4911166: a will is made again as soon as a standby is slow | One expectation is reversed, as the product is. Another test makes its will later, and checks the same |
| 31335157: the tests of the hold on a bulk writer are deleted | The hold went with them |
| New arguments, fields and shared set-ups | As strict |

## Not covered

- Kubernetes, buckets, torn sectors, full disks, and databases of more than some tens of megabytes.
- An overload of the whole fleet. The floods were aimed at one cluster.
- Standbys on plain hosts, with power cuts, with `clientCA`, across a rotation of the authority, or with a source that is only cut off.
- The retrying gateway with a revoked certificate, `clientCA`, an adoption or a recovery from the archive. Its JSON clients were passed through, and their rights were judged only by token.
- Rollouts and pools.
