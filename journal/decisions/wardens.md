# Serving with no ledger

## The problem

A gate needs a lease, so that an override can stop a majority that it can't reach. Only an operator with a quorum of the ledger granted one, or else
every voter of the cluster together. So the death of a zone and of one more operator shut every cluster within 60 s, though each had its quorum.
Stock etcd would have served on. Killing `z0` and `op1` showed it: 3 of 3 clusters shut.

Some majority must stand behind a lease, or the cut-off side could renew too. The question is which.

| who renews with no ledger | against |
| --- | --- |
| A majority of the cluster's voters | That is just the majority that an override must stop |
| Any one operator, from its cache | The override would have to reach every operator, dead ones too |
| Five or seven operators | Helps by one more death, and a site with two zones gains nothing |
| All agents | Each renewal, and each fence, would ask 10,000 machines |
| **Up to 15 agents that stand for the fleet** | An override needs them in reach. Where most of the fleet is out of reach, it now takes a person's word |

That price is not the design's. If a side with most of the fleet serves on, nothing on the other side can stop it.

## The design

A lease belongs to a machine, and is a list and the time left. The list has the fences and the wardens. `core/warden` has the rules, and rule 11 states them.
The first design differed in four ways. Each change removed a part.

**A read of the ledger mints too.** At first every lease came from a round of the wardens, an operator's included. Then a fleet with a working ledger would shut when most
of its machines die, until new wardens were named, and two zones needed the third place's operator to be a warden. But the ledger holds every fence by
definition, so a read begun after the asking is as good as any round. An agent has to read it after each start anyway. With that, rounds and loans happen only while no
operator answers, and operators are no wardens. There is still one kind of lease, and one test of it: an operator no longer gives time to a member.

**The list is not stored.** It is a function of the records (`FenceOf`), and its number is the revision at which that last changed. So there is no second write that could be lost
between an override and its fence, and a rebuild or an old copy of the ledger has exactly the fences that its records imply. Only the wardens' names, and the clusters that were deleted with no majority sealed, are in the settings.

**One question serves rounds and loans.** The answer has the list, whether the machine has read the ledger since it started, and its time left. A warden counts the first two and a borrower takes the third.

**Blocking sets, not majorities.** A fence is held when the wardens that lack it can't make a quorum. With an odd set that is a majority. With two equal zones the set has 14: neither zone mints alone, and either
can fence the other. With 15, the loss of the zone that had 8 would have barred every override.

## Smaller choices

- A closed generation is no longer denied a lease. It is replaced with no loss only once a majority is sealed, and then rule 8 shuts it. To list it would change the list 600 times in a storm.
- A cluster that a rebuild could not prove is *doubted* in the list, which can be lifted. No wait counts on that.
- An operator takes a warden to hold a list by a sum of its contents. By number alone, a ledger that had gone back would have taken a warden's later list, from the lost time, for its own.
  For the same reason a read of the ledger replaces any list that the agent had before it asked.
- After a rebuild the old wardens may be unknown. Asking agents for their last list gives a set, but not provably the last. So all machines count as one earlier set, of which any two could mint. Until all but one have
  the new list, an override needs a sealed majority or the word.
- Reading found two holes in the first code. After the ledger went back, a machine that reached only wardens kept a list with a higher number, and so never took a new fence: lists that agents hear from each other are now joined, fence by fence.
  And a cluster with no record had no fence, where before it had no lease: an operator now names such members, and their agent gives them no more time.
- A warden is mute after a start. To keep the list on disk, or to fetch it from the other wardens, both look harmless, and both let a majority form without the one warden that made a fence hold.
- The voters' challenge stays. It keeps a whole cluster serving when most agents are down, which wardens can't.

## Off the critical path

A generation used to open by a command to the agent, which called back for a lease, which read the ledger. The machine already has time, so the command now carries the mark and the record's copy, and nothing is asked.

| that stage in the modelled fleet, p50/p99 ms, three runs | before | after |
| --- | --- | --- |
| 4,000 clusters | 46/148, 15/31, 22/71 | 5/15, 8/19, 5/31 |
| 40,000 | 88/587, 81/899, 85/857 | 2/69, 4/92, 5/98 |

The later runs also have other savings of the operators' CPU, so this is not the change's gain by itself.

## How it is checked

A cluster's seeded life has about one override in ten runs, and few of those meet a warden's restart or replacement. So the same agents and operators also have runs with no cluster, in which fences, restarts,
partitions, loans, new sets and rebuilds come several times a lease. The check there is direct: no machine ever takes time that lacks a fence and outlasts its wait. Each run ends with the ledger gone for good and
as many wardens dead as can be spared, and every other machine must keep its lease.

Those runs take about 10 ms each, and catch 14 weakened rules of `core/warden`, most within 50 seeds. Two more weaken the planner's part. One was missed in 3,000 seeds at first: a warden that starts from its peers. It takes five steps
in order, so one trouble now takes them, and seed 5 catches it. The new draws also hid two older weakened rules from 6,000 seeds, which got aimed blows, and showed a fault of the rebuild: it passed over an unread volume
that an old record had retired, though a lost decision had opened a generation on it alone.

With real processes and default settings, all three clusters now answer 85 s after the zone and the operator died.
