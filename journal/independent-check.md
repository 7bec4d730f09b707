# A check from outside

## The problem

The drill, the fault tests and the seeded simulation were written with the product in view, and share its
ideas of what can go wrong. So the promises were listed again from the documents alone, and checked by a
separate recorder that uses only the `requorum` command, etcd's Go client, signals and file edits. It shares
no code with the drill and is not kept here, so that nobody tunes the product to it.

## Method

A run is a new fleet of 12 machines and 3 operators, with four clusters of 3 and one of 5. Its seed draws the
world (instant or reference, regional or zonal), a lease of 4 to 9 s, and a subset of 24 kinds of fault. For
40 s a fault begins every 1 to 4 s on average and lasts up to 12 s, so they overlap. Then all is revived, whatever stays
blocked is overridden, and every cluster has 100 s to be whole.

| what fails | how |
| --- | --- |
| Zones, machines, operators, everything | Killed or paused; volumes kept, unreachable or lost; an operator's disk lost |
| Members, agents, operators, the scheduler | `SIGKILL`; `SIGSTOP` for members and agents |
| One volume | Wiped, rolled back by 6 s, or its log overwritten or cut |
| A majority | Wiped, or paused out of reach while the rest lag; then overridden, and the paused members woken before their agents |
| People | `drain`, `replace`, an override with the wrong plan |

Reports are also delayed. Clients sit on the stable address and on every address that a member has ever had.

Each write is a transaction that reads three hot keys, sets one, and creates a key of its own. The final
listing then gives the one true order with no search, even after an override has compacted the history.
Every reply is checked against that order and against real time. The generation comes from the reply's term.

To show that the checker can fail, three records were each doctored in 18 ways, such as a write dropped, a
stale read of either kind, a reply from an old generation, a watch event dropped or repeated, and a
certificate with the wrong source. It found 17 in all three. The last, an inflated guarantee, it found in
the one record where an override had lost writes.

## What it found

**A paused leader revoked every lease when it woke.** In 3 of the first 27 runs, a lease that was renewed
twice a second was gone after a pause of the leader's zone. The member held leases by renewing them, which a
frozen process can't do, and on waking etcd's own expiry ran first. Stock etcd does the same.

| option | result |
| --- | --- |
| Step down on waking | Not built: it races with etcd's timer, which is due at the same instant |
| State it as a limit | A paused zone is one of the main cases, and locks would be lost for nothing |
| Pass etcd's expiries through the member | Chosen. It needs one private field of etcd's server, set by reflection; a version that renames it fails at every boot |

The member now forwards an expiry only after hearing a quorum, and otherwise restarts all leases. Both tests
failed 5 times of 5 on the old code and passed 5 of 5 on the new.

**An override that needed a person looked like a recovery.** In two runs a cluster had no voter left to seal, so
its override waited for `--confirm-stopped`. It showed as `Recovering` for as long as we watched, and the runbook
says that that needs nothing. It now stays `Blocked`.

Two more came from reading the history of tests that had been changed:

- **Expired leases held up the rest.** Renewing one blocks, etcd lists them first, and there were 64 slots. With
  128 of them, 4 of 20 clusters lost a lease that should have been held. The change above removed the
  renewals, and with them the test's 1.2 s margin, which a busy host could have missed.
- **Pruning could delete the only sound backup.** Its test had gone from keeping one to keeping three when
  pruning stopped reading records, and that hid a truncated backup being counted. The old assertion is back.

The floor test had stopped checking that a floor is committed, and the guided linearizability search had never
been compared with the naive one after an override. Both checks were added, and passed. A test of bad volumes
that had been halved for time has all 34 cases again.

One wrong guess: two runs seemed to show a learner that had served. It was a voter just removed by a
rebalance, whose `Status` said that it had not joined yet. The message was corrected, and the checker now
ignores a status that has no term.

## Results of the first check

| | earlier commits | cdd8a59 | f7aaa34 |
| --- | --- | --- | --- |
| Runs | 124 | 14 | 6 |
| Faults | 2,453 | 303 | 115 |
| New generations | 359 | 49 | 7 |
| Overrides carried out | 102 | 9 | 0 |
| Acknowledged writes | 938,809 | 125,327 | 42,366 |
| Reads, half of them `serializable` | 773,682 | 102,363 | 34,682 |
| Watch events | 4,098,121 | 535,079 | 182,963 |
| Lease renewals | 47,005 | 5,962 | 2,005 |
| Tries with another tenant's certificate | 20,641 | 2,602 | 880 |
| Writes that an override gave up, all past its guarantee | 3,913 | 259 | 0 |
| Runs with a finding | 5 | 1 | 0 |

At 9ac4fa3, 9 more runs with 185 faults, 12 overrides and 57,119 acknowledged writes had no finding. One plan there
counted an earlier override's leap in revisions as loss, which is fixed. A second black-box checker's five small cases passed at
cdd8a59 (132,136 acknowledged writes), f7aaa34 (126,674) and 9ac4fa3.

After 124 runs on earlier commits, the check
was repeated with new seeds at cdd8a59 (from 7100, 7200 and 7300; 14 runs) and at f7aaa34 (from 8100, 8200 and
8300; 6 runs). The last six happened to carry out no override. A seed fixes the fleet and the order of the faults,
but not their timing against the product, so it does not replay a run.

Seed 7103 was flagged, and is no fault: every volume of a cluster was wiped before its first backup, so the override
was refused. Its plan did say that one returning volume would be enough, where three are needed. That was fixed afterwards.

## The second check

Reports, failing sources, overrides, placement and the peer port then changed, and a random subset of faults rarely
stays on one of those for long. So each seed now takes one of seven mixes, with 14 new kinds of fault.

| mix | what is new in it |
| --- | --- |
| Control plane only | All reports late, all operators dead for two leases. No member is touched, so a new generation or 5 s with no write is a finding |
| Reports | A majority dies or hangs under stopped agents; a zone flaps |
| Sources | Each process that a recovery starts is killed, stopped or denied writes; database pages are zeroed |
| Overrides | A majority is cut off from its disks, overridden with `--confirm-stopped`, and woken as the new generation answers; or it is wiped and lives on |
| Seats | Resizes and new quotas; a stopped peer's sockets are filled for longer than the peer port allows |
| Ledger | A rebuild under load; a voter stopped with no operator; a quorum lost under `pause` |
| All | A selection of these and of the older faults |

It also checks promises that the first left out. Fenced members must refuse lease lists, member lists, hashes and snapshots.
Users and roles must survive, a limited user stay limited, and every old login token be answered or refused. A cluster
short of a voter must shut after one lease (12 such windows), the known loss be a lower bound, and no two members share
a machine. Three records were doctored in 22 ways: 19 were found in all three, and the other three in two.

[Promises](../docs/promises.md#from-outside) has the counts. The seeds ran from 21003, 21102 and 21205, and at d7812dc
from 31003, 32000, 33002 and 39001. Six runs were flagged, and none was run again.

| seed | what was seen | verdict |
| --- | --- | --- |
| 21215 | `ledger rebuild` used an empty disk, and dropped every spec and certificate | A fault. The command chose the freshest replica once, and the sound one started a second later, in time to count as answering. The rebuilder now compares disks itself. Three runs aimed at that race were each refused, and then rebuilt from the sound disk |
| 21005, 21208 | `audit` failed after every operator's disk was lost | Right: the certificates were gone. The checker now accepts that one message after a rebuild |
| 39002 | A cluster never came back | A stated limit: every volume was wiped before its first backup |
| 32010 | `verify` found that copies differ | A stated limit: zeroed pages survived a boot, both other members were replaced, and two against one needs a person. No recorded reply was wrong, but the clients read back only the hot keys' values |
| 33003 | Two logins failed after a long outage | The checker's own connection was still backing off: both errors name one old socket |

One wrong guess: in 21215 a cluster of three came out of the rebuild with five members, which looked like a miscount. It
really had four voters at that moment, and rounding up is deliberate.

Every changed test was read again, and each is as strict as before. One change narrowed a workload: the seeded
model now delivers Raft's messages in order. That is true of etcd, but two fixed healing seeds fail without it, so 600
fresh seeds were run on each healing case. One failed (50075): a hand-over from a busy leader can lose its election.
It costs no write, and is [now fixed](bad-leaders.md).

## The third check

Disputes, lease asking, the overloaded operator, hand-overs and the ledger's rescue then changed. A new recorder was written from the
documents, on the same plan. Faults last 45 s, every reply carries twelve values that never change, and in the end every value is read
from every member. A stand-in for a person runs `diff` and `replace --wrong-data` up to a lease and 6 s after a cluster is `Disputed`.
It does not check users, roles or `ledger rebuild`, as the second did, and gives `--confirm-stopped` only when all else has failed.

| mix | what is in it |
| --- | --- |
| Dispute | A value is altered in stopped members, and the tie-breaker is wiped, away or wrong too. Then members, machines or operators fail |
| Choice | The same with resizes and drains, and the chosen copy or the whole fleet fails within 0.3 s of the choice |
| Early | The same as Dispute, and one or two of the cluster's machines die within 4 s, before most comparisons |
| Snapshot | A voter misses 22,000 writes, and is caught up by a leader with an altered value. Half the time a recovery follows |
| Lease | Leases of 2 to 6 s; operators dead, stopped or slow; an overridden majority wakes while the operator waits |
| Shut | A voter and every operator are stopped. Any answer after one lease is a finding |
| Starved | A zone dies under 17 clusters, while every operator runs for 10 to 60 ms between stops of 50 to 600 ms |
| Hand-over | Leaders are replaced, drained, retuned or slowed, some while their followers are slow |
| Rescue | `ledger rescue` is killed up to four times, each a drawn number of file changes in, and sometimes the operators start in between |
| Control plane only | As in the second check |
| Older, all | The kills, pauses, bad volumes and overrides of the first check; and those with most of the above |

Five records were doctored in 24 ways. Each way applied to at least two of them, and was found every time.

The seeds ran from 41000, at 05802d3 from 42000 and 42100, and at e8ac0ee from 42200. [Promises](../docs/promises.md#from-outside) has the counts. Of 221 runs, 18 were
flagged, all over an altered value, and none was run again. Nothing was found in lease asking, the starved operator, hand-overs or the rescue.

| seed | what was seen | verdict |
| --- | --- | --- |
| 41002 | Two clusters ended `Healthy` with the altered value in every copy | A fault, [fixed](copies-are-not-witnesses.md) in 074da16: a voter that a snapshot had overwritten counted as an original |
| 41623 | The same, after a recovery | A fault, fixed in abbc8d0 and 1430143: an empty joiner counted as a survivor |
| 41703, 41720 | Two altered members outvoted two right ones | A fault in abbc8d0, which took every survivor for a copy. Fixed in 1430143 |
| 41814 | Two altered members of five outvoted one right one, and then the rest | A fault, fixed in 05802d3: originals that had yet to rejoin counted for nothing |
| 41608 | A cluster with a quorum stayed `Disputed`, and every `replace --wrong-data` was refused | A fault, fixed in abbc8d0: each volume that had a side was wiped, and the voters that were left had none |
| 41016, 41708 | The altered value won | A limit, now stated: it was in three of five, or in two against two copies that had never been compared |
| 41400, 41618, 41801, 42210 | The same | A limit, now stated: every right copy was destroyed before a comparison |
| 41704, 41711, 42033 | The same | A limit, now stated: the right copy was out of reach, or the source of an abandoned generation, and was replaced before a comparison |
| 41717 | The same | A stated limit: the right side could not rejoin after several recoveries, and so could not be chosen |
| 41700, 41701 | A cluster stayed `Disputed` | A stated limit: a snapshot overwrote one side, and the stand-in did not know that step. From 41700's fleet, `diff --save` and `import` later gave back all twelve right values |
| 41301, 41302 | Not flagged: a cluster needed an override, though every log was sound | A limit, now stated: two of three had been called wrong, and everything was killed before they were replaced. No write was lost |
| 41300, 41302 | Not flagged: a person was asked again after choosing | Right: a member had joined as a copy of the wrong side. The runbook now says so |

The recorder changed on the way. After 41016 it stopped counting a moved member twice, which had made it alter three of five. After the first
runs of Early it altered two members alike only if it took no third away, since that is a stated limit and hid other causes. The stand-in learned
to give up a side that can't be read, and to import a kept database, though no later run needed that. The judge's rules were not loosened.

The second black-box checker's six cases passed at 05802d3 (seeds 6201 to 6206; 289,536 acknowledged writes; the storm's longest outage 18.0 s)
at e8ac0ee (6301 to 6306; 19.0 s) and at 1c7586e (6401 to 6406). The recorder, unchanged, also ran seeds 42300 to 42311 at 1c7586e. It flagged
42307, a stated limit: an altered leader was copied, and 4 s later that copy was the only one left for an override.

**Left open.** In 41704, 41711 and 42033 the right copy still existed when it was replaced, and was deleted only later. Hashing a retired volume
before deleting it would have shown the difference. That needs a hash of a stopped database at a past revision, and was not built.
