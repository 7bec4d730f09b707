# Why 10,000 clusters took twice as long as 4,000

This is from before hot recovery. [One look for a whole recovery](no-look-between-steps.md) says which of these mechanisms are gone.

**Problem.** The modelled zone loss took 19 s at 4,000 clusters and 32 to 43 s at 10,000, with a scheduler that grows in step. The guess was CPU
spent on reports. A bound was in the way as well. The first look at a cluster waits 0.7 s for its dead members, and held one of 64 turns meanwhile. That
is 90 clusters a second for each operator, on any number of cores.

| change | why |
| --- | --- |
| A look that only waits for the dead gives up its turn; 512 may wait | The bound above |
| A cluster that waits for the scheduler is looked at for news, when a grace ends, and otherwise from a shared budget | Twice a second for some 12 s was most of its looks. A fixed 2 s had been tried, and gained nothing while the bound held |
| A worker is not woken by its own write, by the review, or by a timer after each step | Each was one more look |
| The agent relays its member's state | One call for two, and a handshake with the leader alone. A proof still comes from the member: if the agent gave it, an operator that can't reach members would start repairs that it can't finish |
| Clusters that take writes get 50 looks a second while over 64 are down | They are 85% of the fleet, and their moves wait behind the others' anyway |
| Placement compares 32 well-spread machines a zone | Going through 1,008 was a tenth of the CPU in a storm. It still goes on until it finds room or the wanted place, and zones of up to 32 get the same answer |

Together: p99 19.4 s at 10,000 clusters on 2,544 machines, at a load of 42 to 55. They were not timed one by one, since the VM's other load moved a
run more than any of them. A recovery took about 20 looks there, and 13 on starved operators, where news gathers while a cluster waits its turn.

Ledger writes were expected to need batching. A recovery makes about seven, etcd already commits concurrent ones together, and the ledger was under a
tenth of the profile. They were left alone.
