# No time-out confirms a ledger

**Problem.** Every rule trusts the ledger, and all its replicas can be put back from a copy together. [Its floor](the-ledgers-floor.md) was meant to show that, and had two time-outs in it.
A decision went ahead once its holders and the store had failed to answer, and after 30 s any two machines confirmed a ledger that had started. So a copy could pass with nothing
else wrong: `TestAnOldCopyIsNoticedThoughNeitherMachineNorStoreHeard` showed it in every run. A ledger that was not confirmed also granted leases and permits, so it could
start a majority that a forgotten override had given up.

| option | verdict |
| --- | --- |
| A majority of all holders, for decisions and starts | [Built, and dropped](../bugs/an-old-copy-and-a-majority-of-holders.md). A site with two zones recovers from neither's loss, and holders that are gone can't be replaced |
| No floor. After a start, each cluster proves its own record as in a rebuild | The least code. But after a site's power cut with one zone still off, each cluster whose majority was there needs an override. Today it recovers unaided |
| Every decision waits for the store | Two store writes in every hot recovery, and none while the store is down |
| **Two places for a decision, and all but one for a start** | Chosen. Decisions are many and urgent, so they get the small quorum. A start of every replica is rare, and gets the large one |

## The rule, exactly

A set has three places or more. Each place has N holders: up to four machines of a zone, from as many racks as it has, or the store alone.

| term | meaning |
| --- | --- |
| A place *has* a revision | Half its holders, rounded up, have synced a floor of this history at or after it. That is 2 of 4, 2 of 3, and 1 of 2 or 1 |
| A decision is *held* | Two places have it, and not just by a bare half of each: one more holder, anywhere, has it too |
| A holder *vouches* | It has answered since the start, under its own certificate, with a floor that the ledger has |
| A place *was read* | Those that have not vouched are fewer than half. So 3 of 4, 2 of 3, 2 of 2 or 1 of 1 have |
| The store vouches | Every operator's floor in it was read and is sound, and one is of this history |

A ledger is confirmed once those that have not vouched could not have held a decision. That is so when all places but one were read, and also when two are short by a bare half and no other holder is missing.
If two places have a decision, half the holders of each can't vouch for a copy without it. So the copy is not confirmed. `TestEveryDecisionMeetsEveryStart` checks all
subsets of four shapes, and the converse too: a start waits only if those that have not vouched could really have held a decision.

**The bare halves** were not in the first version. In a fleet with two machines a zone, two dead machines then made two zones unread, and three fault tests that crash every operator stalled for good. What a start forgives is exactly
what a decision may not rest on, so the decision had to ask for a third machine.

**What the halves cost.** An independent model tester killed two of three machines in each of three zones, with every operator and the store alive. The last release freed a cluster from its dead
keepers in 1 s. Now only the store was a place, and the cluster took no write until machines returned. Counting a zone on one holder would need a start to read all of that zone's holders, so one dead machine
would make it unread. So one holder in *every* place of four or more now holds a decision too. A start then waits in one more case: the store is away, and each zone has a dead holder.

**A lost disk.** A machine is named a holder only once it has a floor. So one that shows none has lost it, and does not vouch. A ledger that is not confirmed only asks, and raises no floor. The earlier code raised them,
so a blank machine vouched from the second round on. An agent whose disk is full now answers with the floor that it has saved, and no longer with one that is only in memory.

**One wrong holder** still stops nothing: that takes two, or the store. But it does not vouch either, so the argument never needs to believe it.

**A change of the set** is written with the old set beside it. Nothing later takes effect until two places of the old set have that write, and only then is the old set dropped. A copy from before the change therefore meets it.
My first argument said that a start need read only the new set, since all later decisions went there. That is false when a change is lost, the old set goes on, and a copy that has the change is put back later.
The weakened rule `a start reads only the new set` shows it. It took a blow of its own: 600 runs of random trouble did not find it.

**A start answers nothing** until it is confirmed. That removed the list of writes that an unconfirmed ledger may make. The one exception is the platform's rows, since on hosts and Kubernetes they say where
the holders now are. The price is that a site which restarts with two places away serves nothing, where it used to serve the clusters that had a quorum. To serve them is to trust a list of fences that may be old.

## Each shape of site

| site | places | one zone is lost | all restart, with one zone off |
| --- | --- | --- | --- |
| Three zones or more | The zones and the store | Needs no store | Needs the store |
| Two zones, and an operator elsewhere | Both zones, that operator and the store | Needs no store | Needs the store and that operator |
| Two zones | Both, and the store | Each decision waits for the store | Needs the store |
| Fewer than three such places: one zone, or two with no store | The holders' racks and the store, or else their machines | Any two racks go on | Waits, if two racks are off |
| One machine, or two with no store | None. Nothing waits | | |

An operator is a place only beside exactly two zones. Its floor may be put back with the ledger, so to count it in a larger site would only weaken that.

On plain hosts the first machines make the first set about a second after they join, and each later one is a change. A zone that is dead stays in the set, and a zone whose machines have all been removed leaves it. If two
places of three are gone for good no change can be held. `ledger rebuild --confirm-stopped` is then the way out, and it begins with no set.

At an upgrade from 9e8158b, that release's holders are the first set, so a copy from before the upgrade has places too. The agents' call is the same, and the new record is under a key that older operators don't read.
Until the last of those is upgraded, its own decisions follow the old rule.

## What must remain

**A place that goes back with the ledger.** Let P and Q have a decision. The ledger and P are put back to before it, and Q is away. All that the ledger reaches then holds, bit for bit, what it would if the decision had never been
made, the ledger had only restarted, and Q were off. A site that restarts with one place off must go on, so the copy goes on too. To wait for three places would only move the case by one, and would make a zone's loss wait for the store.
An upload that lands long after it timed out puts one operator's floor in the store back in just this way, though each operator has its own.

With two zones and an operator elsewhere, P can be that operator, whose disk goes back with the others. The store then has the decision too within a quarter of a second, unless it is down. Not to count the operator would close this, and would
stop all recovery when a zone takes the store with it. That is by far the likelier day.

**A copy from before the first set** names no place, so it looks like a new fleet whose machines are not up yet. It has no cluster's data to lose, unless it is from the first second after a rebuild. The store, or the first two machines that it would choose, stop it.

## Cost

`sim model --clusters 400 --steady 1s`, three runs each in turn, on 32 shared cores with a load of about 200: time to writable had a p99 of 1.71 to 2.00 s before and 1.69 to 1.86 s after. At a load of 80, one run each gave 1.24 and 1.13 s.
That shows no difference, and would hide one of under a tenth of a second. A decision still makes one round of calls.
It now waits for five replies of eight, once a zone is dead, and not for the two quickest of all.

A decision that was on record and could not be held stopped each operator's cache, and so the ledger's leases. [It no longer does](the-ledger-takes-itself-over.md#a-decision-that-waits).

The seeds have the rule twice. Around a cluster, with a fixed set, a ledger that lacks a decision must never be confirmed. With no cluster, sites of every shape change their machines and have copies of many branches put back. Fourteen weakened forms are caught.

## How the ledger's own recovery builds on this

The floor says *that* a write was made. To recover the ledger from one operator, the same two places must hold *what* it was. The quorums stay as they are.

| here | there |
| --- | --- |
| A holder syncs a floor | It syncs the entries up to it, as a keeper does, and refuses those of a generation that it has sealed |
| A decision waits for two places | So does every write that is acted on, and every read: a ledger that was sealed may still have its Raft quorum, and must mint no lease |
| A start reads all places but one | A survivor *seals* all but one for its own generation, with the same 3 of 4 in a zone and a conditional write in the store |
| It stops if it lacks a floor | It takes the log with the latest generation and index, and has two places hold that under its own generation before it answers |
| Both sets count during a change | The same. If the log that it takes has a later set, it seals that one too |
| A dead zone stays in the set | It is dropped once it has been away for a while, if three places remain. That is what lets two zones die one after the other |

Two survivors can't both go on: each seals all places but one of three or more, so they share a place, and in it a holder, since those who read a place are always most of its holders. The later generation wins there, and the earlier can then get
no two places to take a write. Two equal sides with no third place still wait for a person. With three zones a survivor seals all but one of four places, so it needs the store; a ledger that has kept its Raft quorum does not.

[That is now built](the-ledger-takes-itself-over.md), with one more way for a write to take effect. `TestSurvivorsThatSealAllPlacesButOneLeaveOneHistory` is a model of it, with the old ledger and two survivors that race, and with the quorums of `core/place` itself. It tries every order and loss of messages: 97,983 states for three places, and
with `-larger`, 2.7 million for four and 3.0 million for three of which one has two holders. No state has two histories. It catches a seal of too few places, a write in one, the longest log taken for the best, and a survivor that answers
before two places have its log. It has no change of the set, no reads and no lost disk, which the seeds have.
