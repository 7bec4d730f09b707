# Wills

Wills are the default path once the fleet's version is 0.2. `--wills=false` on the operators turns them off, for comparison.

## The problem

At full size, a recovery spent 1.0 s of its 1.14 s waiting for the ledger, and the member's own work took 30 ms. A hot recovery writes the ledger three times, so a zone's death costs 1,800 writes before the last cluster opens. That grows with the fleet, and no tuning removes it.

A will takes the operators off that path. While a cluster is healthy, its record reserves the next generation for one survivor, the heir, with two empty mirrors, the standbys. One write of the ledger puts every will of a dead zone in effect. The heir's agent then seals, judges, carries and opens. Rules 23 and 24 in `docs/internals/safety.md` state the design.

We started from a design that a model checker had explored, with no clock and no Raft. Its variant with no verdict at all was left out: it saves about 10 ms more, and breaks two assumptions of rules 4 and 16.

## What changed when the design met the code

| the model's design | what we built | why |
| --- | --- | --- |
| The heir holds the will beforehand, and the word names its ID | The word carries the record and the floors | There is then no copy to distribute or to go stale. A cached copy can be added as a saving, if the word then names the version of the record |
| The will names a start counter, and lives in the heir's memory | The will names a *tenure*: a random token for one process under one run of its agent | An agent that restarts adopts its members. It would have the same start counter and no memory of a decline, so a late word would revive a dropped will |
| A rebuild's question voids the will at each machine | A survey renews the tenure, and an heir's seal names the tenure of each survivor | The void then outlasts a restart with nothing on disk, since a restart renews the tenure too |
| Every swap that changes the record drops the will | `WillStands` compares the will with the record whenever it might take effect | People's orders write the record too, and one that forgot to drop the will would be a bug that no test of wills meets |
| The heir's agent drives `core/reconcile` on its own copy of the record | `core/heir`, about 200 lines, calls `core/recovery` and `evidence.Judge` | The reconciler needs a view of all machines, the scheduler and the queues. The heir needs none, and the rules are still written once |
| The operator closes both generations by a swap | `Cluster.Close` does that for any will in effect | A deletion or an override then can't forget the heir's generation |
| An override fences the heir's generation, and the heir may not renew its own lease until it is recorded | With the heir and both standbys unread, the cluster is held, and an override needs `--confirm-stopped` | The gate needs no new state. It costs a person's word in a case that takes three more machines |
| A case that names its base raises `evidence.Rules` | It does not | No case without the new field gets another verdict |

### How a contested will is recorded

This was the hard part. When the operator closes both generations, it does not know whether the heir ever acted, and the heir's certificate may be lost with it. The record had two ways to say that a generation did not open, and each assumes something.

- *Abandoned* assumes that a majority of the old generation was sealed. `fence.Judge` lets an override go on at once for that reason. If the heir never acted, the old majority may still be serving.
- *Lapsed* assumes nothing, but no log of a lapsed generation counts. If the heir had entered its generation, the cluster would lose that witness and be blocked.

So a contest lists the heir's generation as lapsed, and `SeatHeir` turns it into an abandoned or an opened one when a sealed log shows that it began. The origin then has no log, as after a rebuild. A rebuild must undo the provisional lapse first, or it would take a generation that served for void. One weakened rule checks that.

Taking the generation for opened whenever nothing can be read looked simpler, and is wrong for the same reason as the first point.

## Verdicts in the ledger

A verdict must change hundreds of records for every reader at once, and write none of them. The question was what a record's version then is, since every swap, record copy and look goes by that number.

| option | for | against |
| --- | --- | --- |
| Number the verdicts, and have each will note the last that it has heard, as the model does | It needs nothing of etcd | Each verdict changes every will, though it concerns few. A verdict can be dropped only once all of those records have been written again |
| Every record's version is at least the last verdict's revision, and every swap compares the verdicts' key | One rule | Each verdict fails every swap under way, and makes the record copy on every volume out of date |
| **A verdict's number is its revision, and it becomes the version of only those records that it changes** | A record needs no new field. A verdict is needed only while it is some record's version | A swap must know whether a later verdict has left its record alone, and the cache tells it that |

We built the third. A record with no will that is made is swapped exactly as before. Any other swap also compares the verdicts' key, and tries again by itself if it lost only to a verdict that does not concern it. A verdict is never batched with swaps, because etcd judges all of a transaction's comparisons before its writes.

The cache treats a record that a verdict changes like any other decision, and withholds it until two places hold the revision. Stopping the whole cache until then would have been simpler, but leases are granted from it.

Every operator that finds a place down asks for a verdict, and the later ones find nothing left to do. Choosing one writer would save a failed write, and would need an answer for when that one has just died.

## The word, and recording

Each operator sends the words of its own clusters as its cache shows the verdict. It gives those clusters no reconciler until their heirs have answered, since a reconciler would look, and try to put the will in effect by a swap of its own. Recording then waits until the operator's other heirs have answered too, for 150 ms at most. It takes one look, which is for the second survivor, and one write. Rejoins that no client waits for go last.

The word carries only the floors that the operator has heard itself. An operator that lacks one for some voter, as after its own start, leaves the word to a reconciler, which first reads the ledger's.

A zone used to fall in pieces, because its racks were last heard up to 15 ms apart. Each piece was a word to every machine, and would now be a verdict that the next one waits for. So a rack that fell silent with its whole zone waits for the zone, and a relay passes on no word that adds nothing. In a model of 3,000 clusters on 432 machines, the 288 that lived were passed 540 words. That is the early word and the verdict for each machine but the relays, where there had been 11.

## Measurements

These are for `storm` on one quiet host of 32 cores, with a quicker scheduler and the fault at 10 s. Each build ran three times, in turn.

| ms after the fault, for the 60 that lost quorum | before wills, 2606dc8d | with wills, as first wired up |
| --- | --- | --- |
| The verdict | 144 to 151 | 151 to 154 |
| The ledger has it | | 163 to 173 |
| The last gate has opened | 406 to 430 | 277 to 312 |
| First write, p50 | 402 to 413 | 287 to 293 |
| First write, p99 | 429 to 442 | **559 to 844** |

The median gained 120 ms, and the p99 got worse. Those were the clients of five-voter clusters that had moved to the survivor which was not the heir, and so waited for its rejoin. An operator picks the source by where the clients are, and a will is made before they move. Gateways now prefer the survivor that the will does.

In the model of 4,000 clusters, wills took the p99 from between 0.78 and 1.52 s to between 0.28 and 0.35 s, and the operators' CPU to a quarter. [The manual](../../docs/reference/performance.md#modelled-fleets) has each run. After the verdict's 150 ms, the largest part is the 50 to 115 ms until the median word was sent. We have not split that between the ledger and the work that the verdict sets off in the same process.

Half of those recoveries were recorded within 0.8 s of the fault, and the last after 1.8 s. We infer that these few already had a reconciler, whose early look waited its full 1.75 s for an alarm that the heir had ended before it was reported. Such a look should end when the cache shows the will in effect.

`tenfold` did not reach its fault within 150 s, with 2,186 clusters still due a will or a mirror. We did not profile that. The operators are nearly saturated at rest there, the making of standbys waits in no queue, and a draft that is not confirmed in 5 s is dropped, so they may be making the same wills again and again.

## The seeds

`-blow wills` gives the cluster a majority in one zone, waits for its will, and then takes the zone away, truly or not, with faults at each of 13 steps of the will. `-blow 'wills and a disaster'` adds lost and old ledgers, and deletion. Thirteen aimed blows each set one trap. These runs have what the model lacked: Raft's elections, wardens, deletion, an old ledger, pauses and the second survivor's return. They have no mixed versions.

With wills off, 1,260 seeded runs have the same hashes as before. In 20 runs with idle operators, the verdict was the only write of the ledger before a client's write was acknowledged.

The model has 17 weakened rules for this design, and two first sketches that fail. The simulation has 23, and each is caught within 60 seeds of its blow:

| in the model | in the simulation |
| --- | --- |
| Fourteen of its rules | The same, by name, in `rule-23.txt` and `rule-24.txt` |
| A standby is sealed before the generation is closed | A sealed standby takes saves again after a restart. The reconciler forgets what keepers said when the generation changes, so the literal form concludes nothing |
| The fence omits the heir's generation; the heir renews its own lease | One rule, since both come down to an override that needs no word |
| The word names only the place | The same |
| Each place has its own epoch | None. It needs a verdict that releases mirrors, which is not built |
| | Six more: a keeper makes a standby anew; a close drops a will in effect; a rebuild takes a contested generation for void; the heir's seals pass for an old ledger; a verdict ignores a pause; a verdict ignores a change of the record |

All of them weaken the product's own code. The ledger's comparisons are not in the simulation, so `placeverdicts_test.go` checks those on a real ledger.

### Four seeds that failed

CI runs seeds 1 to 1,000 of `wills` and 1 to 500 of `wills and a disaster`. A longer campaign ran 7,000 of each. The first blow had no breach, and the second had four. These numbers replay at the commit that added this section.

| seed | breach | what we know |
| --- | --- | --- |
| 3922 | No log contradicts a reply | **Mended.** The heir had led term 2.1, and was cut off after it had decided, with its log at 386@2.1. The contest took generation 3 for void, and generation 4 went on from 382@2.1. Meanwhile the heir had committed its tail alone in generation 3, and had called term 2.1 whole. By reasoning, the product could do the same with no will: a source can have a learner before it opens, and can then be abandoned. So a member now tells the others of a whole term only once its generation has opened. The seed is kept as a weakened form of rule 20 |
| 3346, 5440 | A rebuild finds the last generation that opened | **The check was wrong.** In both, the heir's backend had stalled in the carry. It had committed its opening entries in memory, and its volume and standbys had only the older commit. It never led, and its gate never opened. The contest saw that commit and took the generation for opened, which is the safe mistake. A rebuild then went on from the generation before, which is right too. The simulation now keeps such an opening apart. A reply from it is a breach, and only then may a rebuild drop it |
| 1228 | The cluster stays blocked | No will is involved and no write is lost. It is in the known issues, with an expected failure in `restate/unrewritten_test.go` |

With that check mended, and before verdicts were stored in the ledger, 16,000 seeds of the second blow showed three more breaches.

- In seed 11488 the old majority committed again. The ledger had gone back together with every holder of its floor, the sealed mirror's disk had been emptied, and the heir was out of reach. That is the limit of a whole site that is put back. With no will, the same faults end 99 of 300 aimed runs in that limit's excuse. The excuse looked only at the record for what the ledger had missed, and now counts an heir's opening too.
- Seeds 8414 and 14734 stay blocked after the ledger was lost in the middle of the recovery that followed a contest. No write is lost, and an override ends the block. They look like seed 1228, but were not traced further.

### Wrong guesses

- We gave an heir 2 s for everything. One with a tail of 40 MB on a busy disk ran out of that, and the contest made its recovery a cold one. The limit is now on time without progress.
- We first made a will only once every voter's floor showed the last change of members. Three seeds in ten report no floors, so they never had a will, and those are the seeds that test a contest hardest. The condition was not needed, since the heir's verdict counts the memberships itself.
- "A rebuild voids the will only at the heir" went uncaught for 300 seeds. The keepers deleted the standbys that the rebuilt record did not name, which stopped the heir too. That defence depends on timing, so the blow now keeps those keepers from asking.
- "The word goes before the verdict is held" went uncaught because the blow's 2 s wait was a multiple of the period at which the ledger raises its floor anyway.

## Known costs

- A false verdict that meets an heir whose agent has restarted costs a generation, since the new agent can't vouch that the old one did nothing.
- After a rebuild of the ledger, a cluster gets no will until its next recovery.
- A generation that was settled by a contest had no certificate at first, which was less than release 0.1 promised. [Its logs now keep that](an-heirs-certificate.md).
- If a standby or the old mirror's keeper fails just before the zone, the heir waits 2 s and the will is contested. The cluster then takes about 3 s, where an operator would have opened on one new mirror.
- A keeper that loses a standby with its disk is found out only at the cluster's next look.
- An override of a cluster that is held for its heir gives way if the heir's volume returns. Once it has been decided, a standby's return does not stop it. That standby is kept.

## What remains

1. **A verdict that releases a dead keeper's mirror,** which is the other half of the model's rule 24. On two zones, each cluster that keeps its majority and loses its keeper still takes a look and a write of its own. It is not a small addition to `After`. Today a release is given only after a look has shown the member running, or after rule 12's wait, and then any process may take it. A verdict has no look, so its release must name one process. If that process has ended, nobody knows whether it took the release, the keeper no longer answers its successor, and the mirror can't show that the volume went back. That needs a new state of a mirror, and the model's last weakened rule, before any product code.
2. **The word by rack.** An operator makes one call of about 3 KB for each heir, and reads an answer with a certificate. The signed word could name each rack's wills instead, if their heirs held that version of the record and the floors came from the agents. [It would gain little](from-verdict-to-will.md#what-was-not-built).
3. **A verdict on the early word.** A zone is in doubt 57 ms before it is down. A verdict written then would take the ledger and the words off the path altogether, since an heir waits for its alarm. We left it out because one operator's doubt, with no majority behind it, would then cost every exposed cluster its will for a second or two.
4. **`Expect` and `reconcile/ahead.go` stay.** We had meant to delete them. But the operators still take each step for a lone voter, in the middle of a repair, after a rebuild of the ledger and until an upgrade is finished. The look that reads no ledger also serves the releases of the first item.
5. **`tenfold` has still not started.** The making of standbys now has a queue of 64 calls for each operator, and a draft's 5 s count from its turn. That rests on the guess above, and was not measured. Two tries with 12,000 and 16,000 clusters had eight cores that other work was using, and there the model's own handshakes timed out before any will was due. Run `scripts/tenfold` on a quiet host, and profile the start if it is still slow. An early look now ends when the will takes effect, which should remove the last second of recording. That was not timed either.
6. **A shorter wait gains little.** [The manual](../../docs/reference/performance.md#a-zone-that-stalls) has what stalls of 30 to 500 ms cost. A needless recovery by will is quicker than a stall of 500 ms, and about as slow as one of 200 to 300. It is not cheaper, since it leaves 3 to 15 writes of six clusters unknown where waiting leaves none. With `suspectAfter: 60ms` the verdict came after 59 and 67 ms, but the first alarm only after 108 and 103, since a member must have missed a heartbeat of 100 ms. The first heir served about 40 ms sooner than by default. So the default stays at 150 ms, and the next step would be the members' own wait. None of this was measured at full size. The drill's own `pause` and `resume` took 70 to 250 ms longer than asked on that host, so we sent the signals ourselves.
