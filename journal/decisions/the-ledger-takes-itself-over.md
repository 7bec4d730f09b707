# One operator takes the ledger over

**Problem.** Every recovery needs the ledger, and the ledger needed two operators of three. With one operator down, a zone's loss was never repaired. On two zones the ledger died with one of them, and after 51 s even a cluster
that had kept its quorum was shut. `ledger rebuild` took 110 s, and could then offer only an override, though nothing was lost.

| option | verdict |
| --- | --- |
| Standby operators, which take the seat of one that is silent | It covers only faults that come far enough apart. It does nothing for two zones, and each standby holds the authority's key |
| Every write waits for a set of operators, and the store says who is in the set | No holder keeps entries. But one zone's loss then waits for a time-out and for the store, one slow operator stalls all, and a lone survivor's writes are on one disk |
| The same, with the set kept by the places | It needs no store. But an operator that was dropped from the set a moment before the others died can't go on |
| Two places hold every write, and a survivor seals all but one | [Modelled earlier](places.md#how-the-ledgers-own-recovery-builds-on-this). By itself it stops every read when the machines are off, and on hosts those reads are how machines enrol |
| **The same, or else every operator has the write** | Chosen. A survivor seals its own holder too, so it meets either quorum. A healthy ledger calls two operators for a read, and not twelve machines |

Only the last was built. The others were weighed by argument. [Rule 19](../../docs/internals/safety.md#19-a-takeover-leaves-one-writer) states it.

## Choices within it

**Floors say what a survivor needs, and entries are only data.** A holder's entries may have gaps, and an agent of the last release keeps none. So safety rests on floors and seals alone, and an entry that is missing only makes a survivor wait.
They are Raft's entries and not changed keys, since versions are revisions and must stay the same, and a tenant's cold recovery already rewrites a log with a tail. They are encrypted with a key made from the authority's: an agent may read no other machine's clusters, and must not be able to write the ledger.

**The epoch leads each start's ID.** A field of its own would have been refused by agents of the last release, and in the store's floors.

**A seal that led nowhere costs a takeover.** A survivor may seal some holders and then die. I first had the old ledger take a higher epoch and keep its generation. But the survivor's unfinished generation would then outrank it when they met, and its replicas would give up
the good data. With one number for both, a later generation always has every write that was shown. A survivor asks before it seals, so this is rare.

**The store has a chain of objects for each operator.** With one object that all swap, the operator that loses a race needs a read and a write while the winner needs only a write, so it would starve. Plain writes and a listing would do in theory, as in Disk Paxos,
but a network file system caches listings. A swap in a directory needs a lock, which a paused operator would hold. To create a file once needs none.

**A blank holder may have lost a seal.** So it takes a floor only after the others have shown that there was no takeover. That left a race: a holder grants a seal, loses its disk and is admitted again, all before the survivor has its other seals. So the survivor reads its seals a second time.

**A dead zone stops being a place.** Otherwise the second zone's loss leaves two places of four. Two zones at once can't be survived: they could hold a write between them, since one zone's loss must not wait for the store.

## A decision that waits

The cache used to stop at a decision that too few places could hold, and leases, `plan` and `explain` stopped with it. To show the rest and hold that record back could make a read miss a decision that another operator had finished.
Each operator now says how far it may have shown decisions, in the reply that a read needs anyway. If none has passed this one, it has not happened yet. The cache still stops for a decision that changes a fence, since lists of one revision must agree.

## What it costs

A ledger with a quorum no longer answers if an operator is away and so are all places but one. That operator might have taken over, and nothing can tell. On two zones that is the loss of one zone and the store together.

A decision used to wait for a read of the ledger, a round to the holders, and two syncs there. It now waits for the round and one sync. Any other write, such as the closing of a generation, gains that round and sync. A read makes its round beside Raft's own.

`sim model --clusters 400`, one run each at a load of about 50 on 32 shared cores: p99 was 1.36 s before and 1.51 s after, with 1.3 and 1.8 core-seconds for the recovery. At 2,000 clusters, calling the holders and judging their replies was 12% of an operator's
time in the storm, and did not show at rest. One pair of runs can't separate 0.15 s from noise.

## Results

One run each, on real processes and the same shared cores. No acknowledged write was lost, and every history passed.

| fault | before | 2 clusters, probes only, load about 50 | 12 clusters, 300 writes/s, load 100 to 400 |
| --- | --- | --- | --- |
| An operator is down, and a zone dies | Never | 1.4 s | 1.8 s |
| A zone dies, and 1.7 s later an operator | Not measured | | 3.5 s from the first fault, 1.8 s from the second |
| The zone with two of three operators dies | Never | 1.7 s | 4.6 s, and 1.8 s at a load of 50 |
| A second zone of three dies | Never | 1.6 s | 7.2 s, for both outages together |

On a small ledger the seals took 2 to 18 ms, and stopping etcd and rewriting its log 7 to 32 ms. The rest is waiting to be sure that it is needed, and half a second before an operator takes its share of the clusters.

## A quicker takeover

With wills, a zone's death took about 0.3 s, but 2.0 s if it had two of the three operators. The survivor's log showed why. These are single runs of six clusters on two zones and a store, on a host with a load of about 100 on 32 cores.

| seconds after the fault | before | after |
| --- | --- | --- |
| The survivor begins to watch the holders and the store | 0.66, at Raft's time-out | 0.17, when it misses the others |
| It has taken over | 1.41 | 0.93 |
| It has its share of the clusters | 1.88 | 0.98 |
| The zone is judged down | Never, since that took two operators | 0.98 |
| The last cluster has opened | 2.04 | 1.12 |

A verdict now takes a majority of the ledger's voters, and not of the operators. A takeover has sealed all places but one, so the survivor is not the one that is cut off.

The target was 1 s. What is left is the 0.7 s in which the store must stay quiet. If the zones are only cut off from each other, the other two operators need that time to find it out and to write to the store. A shorter wait would give the ledger to the smaller side.

I first let the survivor seal on its own finding, even while Raft had a leader. A test that gave every operator a false finding then saw a needless takeover in a few runs of 60. They came in the first second, probably before the leader's first word to the holders. The finding now only starts the wait.

## What I got wrong

- **Replicas that were taken over spoiled their own disks.** I took it to be rare that a survivor dies before the others have rejoined. An independent tester cut a site's power just after a takeover, and started all but the survivor. The two old replicas elected a leader,
  which commits an entry, so they could never go on from the survivor's log, and nothing served. A replica now asks the holders before it starts. Two that were only paused or cut off still commit such entries. Their database now [goes back](a-ledger-that-goes-back.md).
- **A quorum is not a ledger that works.** Two operators that reached only each other and the store went on telling it so, and the third, with every other place in reach, never took over. A ledger that answers nothing now says nothing.
- **A file that only grows needs room.** The old floor was replaced in place, and so fitted in one free block. With every agent's files capped at 4 KB no decision took effect. A holder now drops its entries rather than refuse a floor.
- **Random trouble missed six of sixteen weakened rules** in 600 seeds, and five in 1,000 with harsher partitions. Each takes four or more steps in order. Five staged races catch them.
