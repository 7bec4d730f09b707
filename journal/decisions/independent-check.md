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

[A table below](#counts-before-mirrors) has the counts. The seeds ran from 21003, 21102 and 21205, and at d7812dc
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

The seeds ran from 41000, at 05802d3 from 42000 and 42100, and at e8ac0ee from 42200. [A table below](#counts-before-mirrors) has the counts. Of 221 runs, 18 were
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

## Counts before mirrors

These are of the product as it was when copies were outvoted and every recovery moved a volume.

| | earlier checkers, six commits up to d7812dc | seven commits from 2202bb7 to 1430143 | 05802d3 | e8ac0ee | 1c7586e |
| --- | --- | --- | --- | --- | --- |
| Runs | 135 | 155 | 54 | 12 | 12 |
| Faults | 2,844 | 2,968 | 1,015 | 220 | 223 |
| New generations | 593 | 566 | 173 | 44 | 65 |
| Overrides carried out | 133 | 118 | 23 | 10 | 9 |
| Acknowledged writes | 1,252,857 | 2,873,846 | 1,016,945 | 181,589 | 197,689 |
| Reads, half of them `serializable` | 1,047,377 | 2,661,986 | 939,241 | 168,603 | 182,699 |
| Watch events | 5,547,473 | 12,459,007 | 4,421,873 | 777,070 | 846,513 |
| Lease renewals | 57,422 | 188,468 | 64,746 | 13,818 | 13,068 |
| Old login tokens tried | 19,444 | - | - | - | - |
| Tries with another tenant's certificate | 24,947 | 25,577 | 8,541 | 1,885 | 1,825 |
| Databases given a wrong value | - | 549 | 175 | 27 | 30 |
| Times that a cluster became `Disputed` | - | 402 | 125 | 16 | 34 |
| Ledger rescues killed | - | 143 | 59 | 9 | 15 |
| Writes that an override gave up, all past its guarantee | 3,445 | 4,413 | 444 | 193 | 1,726 |
| Runs that found a fault in Requorum | 1 | 6 | 0 | 0 | 0 |
| Runs that ended with a wrong value, at a stated limit | - | 8 | 1 | 1 | 1 |
| Runs that left a cluster waiting for a person, at a stated limit | 2 | 2 | 0 | 0 | 0 |

No run lost a write without an override, gave a stale read, or had two generations answer. No cluster answered once it had been
`Disputed` for half a second. The faults are all fixed. One was a `ledger rebuild` from an empty disk. The rest were in judging copies
that differ: wrong copies outvoted a right one, or no command could end a dispute.

A second black-box checker ran six fixed cases with new seeds: a first recovery, writes in the log's tail, old and
empty disks, paused members that wake, an overridden majority that returns, and a zone loss under 120 clusters. At
1c7586e all six passed, time limits included, with 280,941 acknowledged writes. In the last, the longest outage was 22.1 s.

| check | recoveries | acknowledged writes | result |
| --- | --- | --- | --- |
| `faults/disks` and its scenarios: bad disks, pauses, overrides | 559 | 339,450 | Passing runs only, over several commits |
| `faults/control` and its scenarios: crashes at each step, races, soaks | 1,600 | 351,345 | 162 passing runs. 5 more failed, from three faults since fixed and one of a test's own |
| [Power cuts and partitions](power-cuts.md): 96 and 24 | 610 | 94,302 | None lost |
| [13 separate VMs](power-cuts.md#on-separate-machines), at 370854b: 120 power losses (26 inside a seal, 27 inside a rewrite), 17 partitions, 288 clock steps, 6 destroyed hosts | 909 | 216,544 | None lost |
| [The same](power-cuts.md#again-after-the-changes-to-leases) at 2202bb7: 70 power losses, 18 partitions (3 cut agents off from operators for over a lease), 8 pauses, 241 clock steps, 2 destroyed hosts | 677 | 217,858 | None lost |
| [The same](power-cuts.md#once-more-after-the-last-fixes) at 85e3300: 70 power losses, 16 partitions, 7 pauses, 242 clock steps | 560 | 86,146 | None lost |
| [The full fleet](before-hot-recovery.md#the-full-fleet), three times, on 221 VMs, last at f025ede | 1,800 | 14.3 million | None lost |
| [Seeded simulation](seeded-simulation.md), 1,000,000 seeds at f025ede | 793,238, and 161,048 by override | 24.4 million | One cluster stayed down. With the fix (e8ac0ee), its batch of 200,000 passed |

The simulation runs the real decisions and Raft, and models the rest. It checks promises 1 to 4 and 7, and the reads of
promise 5. CI runs 20,000 seeds, and checks that it catches each of 50 weakened rules. Of the million runs:

- 989,454 ended with the cluster whole, and 6,579 with no usable volume or backup left.
- 3,966 lost a committed entry or a vote in rule 7's window, out of 79,354 rollbacks that went unseen. 2,026 of those had no floors at all.

Runs at earlier commits failed 30 times in 5.85 million seeds. Every cause was traced, and the journal lists them.

Go's fuzzer gave the log reader 346,000 inputs, the database reader 309,000 and the manifest parser 2.9 million. It found one
fault, in the usable part of a damaged log, which is fixed.

## The fourth check: mirrors, sums and the archive

A new recorder was written from the documents. A run is 12 machines, 3 operators, four clusters of 3 and one of 5, with a lease of 8 s. It has one or two
episodes, and the fleet must be whole after each. The first strikes the zone that holds four of the majorities, and the second a drawn majority.

A carried member proposes a write again, so a write applied twice was the new thing to fear. Every write makes a key of its own, whose version counts its applications,
and half are increments of one counter. Ten more clients load each survivor when the fault comes. The others are puts, compare-and-swaps, reads of three kinds, watches,
lease renewals and `concurrency` locks. One record was doctored in 11 ways, and each was found.

| episode | what happens |
| --- | --- |
| Zone, lag, far | The majority dies. The survivor may have been stopped for 2 s, or for up to 23,000 writes |
| Second | Within 2.5 s of that, survivors, agents, keepers or an operator are killed or stopped |
| Wake | The majority is paused, and its members wake with their clients, mostly before their agents. Sometimes every keeper restarts then |
| Lone | The survivor's volume is destroyed, wiped, rolled back or cut within 0.7 s of the new generation's first answer |
| Mirrors, disk | Mirror files or one volume are wiped, rolled back 3 s, cut or overwritten, just before or after the majority dies |
| Operators, ledger | All operators are away when the majority dies; or their disks are lost in the recovery, and the ledger is rebuilt |
| Change | The majority dies during a `replace` or a `drain` |
| Altered | A value that is read all the time, or never, is altered in a majority alike, while the rest are wiped, killed or replaced |
| Sound and wrong | The same with the digest removed, so that the copies pass their sums. A stand-in then runs `keep` |
| Override, chaos | A paused majority is overridden and wakes; or 20 s of overlapping kills and pauses |

[Promises](#the-totals) has the counts. Of the runs, 30 had `mirror: exposed`, 28 `all` and 13 `none`; 48 had zonal volumes. `report` gave 230 hot recoveries,
15 cold ones and 26 overrides. The builds ran from e1ee4d4 to 42ef6a4. No flagged run was run again.

| run | what was seen | verdict |
| --- | --- | --- |
| 1, and most until the fix | `verify` failed on every cluster that had been recovered hot | A fault, fixed in 8034e9c: it expected a new etcd cluster ID with each generation |
| 302 | A cluster ended `Healthy` with the wrong value, and the right volume was gone | [Since mended](the-last-right-copy.md). Two copies were sound and wrong, and the third was cut off and replaced within 0.3 s. In 301 it stayed in reach, the cluster was `Disputed` in 1.2 s, and `keep` restored it. Keeping a retired volume that was never compared would save the value |
| 204, 1014 and others | Not flagged: every database was damaged or lost, and an override went back to a snapshot, giving up as many as 2,301 writes | As promised, but costly: mirrors still held the newest entries. A rebuild from a snapshot, the archive and the mirrors has [since been built](the-archive.md#a-rebuild-that-loses-nothing) |
| 214, 1111 | `restore` refused a revision, with the archive 15 s or more behind | Probably the stated gap: each fleet had just had a cold recovery. [Reading the code shows that gap, since mended](the-archive.md#the-gap-after-a-cold-recovery) |
| 218, 417 | A member of a `Healthy` cluster stopped answering | No fault: a detach that was asked for during the outage took effect after it, and the member moved |
| 205, 1011, 1012 | Mirrors seemed due for ever | The checker's fault: it decoded into a used value, and the field is left out when false |
| 222 | A cluster stayed `Disputed` | The stand-in's fault: it named a copy that had been replaced |

### Tests that had been changed

Each test that was changed after a failure, or replaced, was compared with the one before. Most are as strict, or follow a rule that changed. These were weaker:

| test | how | outcome |
| --- | --- | --- |
| A silent stream ends | Its limit went from 10 s to 14 s, and was computed from the constants under test | 10 s again, and the product was changed to meet it |
| Commands lost, repeated and late; the whole fleet restarts | They got `mirror: none`, so the default had no such test | Each has a twin with mirrors. One showed that a lost command cost 22 to 40 s, and those are now sent again. The test of reported downtime has no twin |
| Seeded disputes | Any loss was excused if the log was short | Only if the right copy can't catch up |
| Seeded coverage | A tail from a frozen member is no longer required | Open: nothing tests it |
| Seeds that once did not heal | New draws changed what they replay | Open: only the first has an ailment of its own |
| The gateway learns only by probing | Its lower bound went from 1 s to 0.5 s, where the design gives 0.75 s | Open |
| Seeded checks of deletions, late replies, blocks and forced generations | Each gained exemptions: blank volumes, a reply already under way, a short volume, a leader that a mirror stalls | Looser, and each follows a stated rule |

## The fifth check: old ledgers, wardens and real partitions

The fourth recorder was kept, with the same judge, and given what it had left out. For partitions the fleet is laid out on ten network namespaces.
The clients' host reaches both sides, so a majority that is cut off keeps its clients, its agents and its disks.

| episode | what happens |
| --- | --- |
| Old ledger | Every replica is put back from before a recovery, or from inside it. The old majority returns, the keepers may be wiped, and the new generation may be out of reach |
| No quorum | A zone and one or two more operators die, or no machine reaches an operator. What serves then must still serve three leases later |
| Cut | A zone, a rack, the operators or a drawn set of hosts is cut off, one way or both, while agents are killed |
| Cut and overridden | A majority that is cut off is overridden with no `--confirm-stopped`. Then agents or operators restart, or it meets the wardens and no operator |
| Blackout | A replaced or overridden majority wakes with its agents while no operator runs, or around a rebuild of the ledger |
| Burn | Every volume of a cluster is lost, at once or just after a hot recovery |
| Long | A majority is paused for 45 s |

[Promises](#the-totals) has the counts. A flagged case was run again only on a build with its fix.

| run | what was seen | verdict |
| --- | --- | --- |
| 2003 | An old ledger let a replaced majority commit again, 2 s after it started. 402 acknowledged writes were lost | A fault, known until then only from seeds. Fixed in 8f9c130, on which the same seed passes |
| 2004 | A cluster with a quorum shut one lease after the ledger lost its own | Fixed by the [wardens](wardens.md) |
| 2021 | Two copies were wrong alike with sums to match, and the third was replaced | The fourth check's open fault. Fixed in 9153f31: the cluster is disputed when the old volume returns, and `keep` brought the value back |
| 2030, 2036 | Not flagged: with zonal volumes, a partition had a live majority's volume detached with nowhere to go. The cluster stayed `Recovering`, and so took no override | A fault, fixed in 00846ef |
| 2034, 2035 | A cluster stayed `Disputed` | The stand-in's fault: it had stopped looking before the old volume returned |
| 2102 | After an override, an acknowledged write was gone and an unanswered one had its revision | The judge's fault. The survivor was a deposed leader, and its tail was kept, as rule 4 says. All that was lost was past the guarantee. A loss must now follow the last *acknowledged* write that survives; the record was judged again, and 12 doctored ones were still found |

### Found by reading

| where | what was assumed | outcome |
| --- | --- | --- |
| A carry | That a write whose proposer still waits was never applied. etcd applies the write that crosses the quota, and answers it only once the alarm has committed | It could be applied twice. Fixed in 39183e6 |
| The wardens, as first written | That a list with a higher number has every fence, and that a cluster with no record needs none | After an old ledger, a machine could borrow past a fence for ever. Lists are now joined, and a member with no record gets no lease |
| The ledger's floor, as first written | That any two machines confirm a ledger | The zone that had been away could do so alone, if the others took a second to answer. It now takes most zones, or 30 s |
| Old copies, as first written | That a retired volume which can't be read for a minute may be deleted | It is now kept |
| A follower that runs ahead of its mirror | That only an acknowledgement and a floor rest on a follower's entries | It holds, by etcd 3.7.4's loop |

### Other projects' tests

Each test got a new managed cluster, at 304cdd4. Of Kubernetes 1.37's storage tests, all 70 pass, some of which need no server. Of 223 tests of etcd 3.7.4's client, 145 pass,
and 5 skip themselves. 59 need the server's own process or peer port, 10 change members, and 4 need a setting that differs here: the default quota,
a snapshot after each entry, or progress notices set for the whole process.

One more had failed, and was a fault: a put past the quota was taken, because the database was committed when a large entry was saved and not when it was applied (fixed in cab10b8).

### The upgrade

2d3517c made a fleet with a recovered, an overridden, a blocked, a paused and a deleted cluster. All keys, leases, users, certificates and overrides came through, and a zone was then lost.
The paused cluster stayed down until it was resumed, and `sim gateway` had gone without a word. The changelog now has both.

### The tests that were still weaker

| test | outcome |
| --- | --- |
| A tail from a frozen member | Now on real processes, in `TestAnOldCopyIsToppedUp`. The seeds still don't require one |
| Seeds that once did not heal | Replaced by ailments with a busy leader. The first try, a leader that is only cut off, passed even when proposals were not held. With a slow disk, 22 seeds of 100 catch that. The late look has a test in the planner |
| The gateway's 0.5 s | Kept: the design gives 0.7 s, less whatever a beat is late by, and a unit test pins the second. A killed member with no better one must now keep its connection, which no timing can satisfy by luck |
| Downtime in `report`; six tests and four scenarios that got `mirror: none` | With no mirror they run the fault that they always ran. A twin of the first, and one test of an override that lapses and one that runs, now lose the keeper too |
| A minute for a sick member | It was a change to the product, and nothing pinned it. A disk that stalls for 40 s now does: at 30 s, all 100 seeds fail |
| The agent's wait for its own checks | It counted every machine's reports, and now only its own |
| An acknowledgement in an earlier term | It was always excused, and now only if the mirror has the later term |
| `storm-half-room` | Stricter: room for 50% of 233 members, where the first had 60% and did not fit its zone |
| One cluster ID across generations | As strict: generations are told apart by their terms, and an ID may still not outlast an override |
| `history.Pinpoint` | Sound: an outage still runs from the fault's start, and is never shorter than the wait of any probe that was sent during it |
| Aimed blows | They only add runs, and each also runs with no rule weakened |
| Seeds with an old ledger and no floors | Looser: a run is not judged if every volume is destroyed, or a release was lost and its member is out of reach. Both are in rule 17's window, and both can lose writes |
| A short volume, and a copy that the hashes went against | Still excused from "never blocked" on the record's own word |

## After overrides gave way, and the ledger counted places

A model tester that wrote none of that code made 29 runs. [The totals](#the-totals) have the counts. It lost no write, and found one regression, which is in `places.md`.

It also read the fault tests that had been changed, and found three that were weaker. All three are restored.

- The seeds had come to excuse an opening on one disk whenever storage had undone that entry. One seed beyond CI's asks for that: a carried source's log is cut short before the opening,
  in a run with no floors. A real agent's promise would catch it, and the seeds have no promises. The excuse also covered real faults, so it went.
- The test of a detached majority had stopped asking a follower, and waiting for the database's batch.
- The test of `apply` had stopped checking the dry run.

The checker itself was wrong in taking an override that had lapsed for one that had opened, which would have excused lost writes.

## The totals

A model that wrote none of Requorum ran a separate checker, on builds from d487900 to 826b697, and again from bda9db0 to ea153c2. It records what stock
etcd clients send and get back, at the stable address and at each member's own, and judges that against the promises. It can't see why a step
was taken, so it covers promise 7 only through `audit`.

Each run is a new fleet of small clusters. Members, keepers, machines, zones and operators are killed, paused, slowed and cut off. Operators race to take the ledger over,
zones stall and return, clusters are adopted, and the fleet is upgraded from 9e8158b.

| | |
| --- | --- |
| Runs; of those, on plain hosts | 79; 39 |
| Faults | 1,268 |
| Acknowledged writes | 1,314,456 |
| Reads; watch events | 1,171,170; 6,261,318 |
| Takeovers of the ledger, in the first check | 93 |
| Overrides and restores in place; writes that they gave up, all past the guarantee | 76; 10,958 |
| Restores, all of which matched the record | 147 |

No run lost a write without an override, gave a client a wrong answer, showed two writers or lost a decision of the ledger. Three known issues kept a cluster or the ledger down.
`salvage` also printed writes that had been proposed twice, and were not lost. It now leaves those out, or marks them and exits 3 where it can't tell (`TestASalvageLeavesOutAWriteWhoseFirstProposalWasKept`).

It did not check Kubernetes, a real bucket, disputes, sites with two zones, promise 8, torn sectors or large databases.

## Where the independent checks are wrong

- The checker takes any certificate with an override for one that opened. In one run an override lapsed, the cluster recovered with no loss, and the checker reported a missing leap (C10) and too large a loss (O5). The operators' log shows that the override's generation never opened.
- The witness's `override-then-return` expects a block, but mirrors now recover those clusters. It passes with `-mirror none`.
