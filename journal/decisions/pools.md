# Pools of machines

**Problem.** A `layout` only places a cluster's first members. A hosting company that tried 0.1 could neither sell dedicated machines nor keep a noisy tenant apart.

## The options

| option | why not, or why |
| --- | --- |
| Check the pool wherever a machine is chosen | The planner chooses machines in a dozen places, for members, mirrors, standbys, moves and overrides. One that is forgotten breaks the promise silently, and moving a cluster between pools would need rules of its own |
| Show the planner only the pool's machines | It could then not read a volume or a mirror outside the pool, which a cluster that is moving needs for its evidence |
| **Show it the other machines as drained** | Chosen. A drained machine gets nothing new, is emptied, and still testifies. Those rules are old, and the seeds run them. No rule of the planner changed |

The cost is one copy of the map of machines for each pool that is asked about, each time that the operator publishes its picture. A fleet with no pool makes none.

Pools are exclusive, so the shared pool is one like any other. Otherwise "dedicated" would not hold in a repair. No cluster borrows a machine even when it is down, which is why a pool is judged when a cluster enters it.

## What is refused

The first rule was "as many zones as the fleet, up to three". It passes five members on machines that lie 3, 1 and 1, which gives one zone a majority for good. So the rule counts how many members fit with no majority in one zone, and in one rack, and compares that with the whole fleet. In a fleet of two zones some zone must hold a majority, and then what matters is that a survivor and two keepers are left when it dies.

A spare machine is not required. Without one a cluster stays short of a voter while a machine is dead, but it loses neither its quorum nor a write, and the same is allowed of a whole fleet.

A machine changes its pool only when it is empty. The drain before that makes the check for room, so joining needs none.

## The proof

On 12 machines in network namespaces, half of them in a pool, `requorum exercise` wrote to five clusters. One moved into the pool in 16 s with no failed request. A zone then died with the majority of another of the pool's clusters, which recovered by its will and regrew inside the pool, with its mirror there too. The first then moved back. None of 12,005 acknowledged writes was lost.

## Not done

`whatif` adds up the room of all pools. Two calls that apply specs at once claim room without naming a pool, so the second may be refused as busy when only another pool is short.
