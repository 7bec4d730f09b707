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

Three of them weaken the simulation's own ledger or survey, because the product has none of that code yet. They must move to it.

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

- We first made a will only once every voter's floor showed the last change of members. Three seeds in ten report no floors, so they never had a will, and those are the seeds that test a contest hardest. The condition was not needed, since the heir's verdict counts the memberships itself.
- "A rebuild voids the will only at the heir" went uncaught for 300 seeds. The keepers deleted the standbys that the rebuilt record did not name, which stopped the heir too. That defence depends on timing, so the blow now keeps those keepers from asking.
- "The word goes before the verdict is held" went uncaught because the blow's 2 s wait was a multiple of the period at which the ledger raises its floor anyway.

## Known costs

- A false verdict that meets an heir whose agent has restarted costs a generation, since the new agent can't vouch that the old one did nothing.
- After a rebuild of the ledger, a cluster gets no will until its next recovery.
- A generation that was settled by a contest has no certificate.
- An override of a cluster that is held for its heir gives way if the heir's volume returns. Once it has been decided, a standby's return does not stop it. That standby is kept.

## What remains

`plan.Policy.Wills` must stay off until steps 1 to 5 are done. The simulation's `heir.go` and `keeper.go` show each call that the real parts must make.

1. **Keeper.** Add a call for `message.StandbyRequest`, which syncs a header if `mirror.Judge` allows. Load a standby at a start, count it as intact in `Standing.Admits`, and testify `Unused` and `Sealed`. Delete an unused one on `Standing.Unnamed`. The operator must answer for standbys before `judgeUnlisted`, and lower their `From` to the archive's end. Refresh the standing while the cluster is healthy, so that no read is on the path.
2. **Agent.** Keep a `heir.Memory` for each volume. Renew its tenure at each start and adoption of a process, and for a survey's read, which needs a field in that request. Check `Admits` under the volume's lock. Report the tenure in `VolumeState`, and in the hints, so that a restart brings a look. Add the call for `message.Word`, with the loop of `heirRun`. Mark the gate open with no copy of the record, as `heirRun.leads` does.
3. **Access.** Agents may not seal or read tails today. Let a keeper take those calls from the machine that its standing names as the heir's, and a survivor's agent from a caller that names its tenure. The word needs the agents' addresses of the survivors and old keepers too.
4. **Operator.** Perform the `Standby` and `Word` steps in `execute.go`, and add `plan.WillDue` to `mirrorsDue`. That scans every machine for a cluster with no will, so give it the zones' index first. The ledger's cache and `corroborate.go` already call `Contradiction`, which accepts an heir.
5. **Whatever assumes that a serving generation is on record.** An heir archives and may be asked for a lease bound before it is recorded. `audit`, `report` and `salvage` must bear a generation with no certificate. `HeldForHeir` needs its own wording in `plan` and in the fence's refusal, which speaks of a rebuild. Then turn the policy on. The planner puts a will in effect by a swap of its own record, so a recovery has one write before it opens.
6. **Verdicts in the ledger.** Store `PlaceVerdict`s, hand out only `Cluster.After` of them, compare the verdict's number in every swap, and make the write conditional on the fleet's pause. A verdict may be dropped once every record with a will has `Heard` it. Send the word from the verdict's writer, after the news of the place, which raises the heir's alarm. The signed word by rack may name a will only if the heir has that version of the record.
7. **Rule 24's other half:** a verdict releases a dead keeper's mirror, for the running process alone. It matters on two zones. Add it to `After`, with the model's last weakened rule.
8. **The second survivor** rejoins once the operator has recorded the heir. To do without that wait, the will must reserve its new ID and its addition.
9. `explain`, `whatif`, the metric of exposed clusters with no will, and the deletion of `Expect` and `reconcile/ahead.go`. Then a test of real processes with a fault at each of the 13 steps, and the measurements.
