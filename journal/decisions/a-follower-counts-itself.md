# A follower counts itself

**Problem.** Once [the gateway kept clients out of the majority's zone](which-member-a-client-gets.md), a lone put to a mirrored cluster cost 0.99 to 1.22 times what it does on stock etcd. In release 9e8158b it cost 0.9.
Those clients sit on a follower. So do two thirds of the clients whose gateway prefers its own zone.

**The limit.** Call a round trip between zones R, and a sync S. No write takes less than R+S, and one at a follower took 2R+S.

| time | a write at a follower |
| --- | --- |
| R/2 | The leader has the proposal. It sends the entry out, and begins its sync |
| R | The follower has the entry, and begins its own |
| R/2 + S | The leader has synced |
| **R + S** | The follower has synced. Two of three have the entry, so it is committed, but nobody knows that |
| 2R + S | The follower's acknowledgement has gone to the leader, and word of the commit has come back |

The last round trip only tells the follower about its own sync.

| option | a write | its price | verdict |
| --- | --- | --- | --- |
| A gateway with no zone prefers the leader again | R+S | 82 failed requests in `storm`, for 37. It does nothing for a gateway that has a zone | No |
| Keep the leader outside the majority's zone | R+S there, and 2R+S in the majority's zone | It moves the cost to the clients for whom such a layout is usually made. It needs elections in calm times. And no leader would die in `storm`'s lost clusters, so the drill would get easier | No |
| Every voter sends its acknowledgements to every other | R+S, or 1.5R+S with five voters | Four times the acknowledgements with five. Each follower must judge the membership, and the leader can't tell what has been answered | No |
| **The leader tells the proposer which entries need only its copy** | R+S | One more message for a write at a follower, and [a new rule](../../docs/internals/safety.md#22-a-follower-may-count-itself) | Chosen |

With five voters the leader needs one other acknowledgement before it can make that offer. So the gain is whole only if another unmirrored voter shares its zone.

## What it gained

These are ratios to stock for the mirrored cluster, at 24807dab and with only its offers taken out. Each is the median of three turns on 16 cores, with R of 1.3 ms and S of 1.6 ms.

| | without | with |
| --- | --- | --- |
| A lone put | 1.06 (1.03 to 1.19) | 0.74 (0.74 to 0.76), as at the leader |
| Its CPU | 0.64 | 0.59 |
| Puts from 256 clients | 1.11 (1.08 to 1.30) | 1.00 (0.83 to 1.02) |
| Their CPU | 1.12 | 1.18 |

Only the first row is beyond the noise. Five members were not timed with delays.

## What had to change with it

A write could now be answered while the leader's commit index was still below it. Three things had relied on that index to cover every answered write: a poll, a lease call that a follower passes on,
and Raft's own ReadIndex, which a member of 9e8158b with `--fixed-volumes` uses during an upgrade. Each now waits for the leader's highest offer.

| weakened rule | the first seed that catches it, and how |
| --- | --- |
| A poll takes no account of offers | 10: a stale read |
| The leader and one follower are enough, among five | 12: a lost write |
| A leader offers what it has only sent | 23: a lost write |
| A follower commits all that it is offered | 2: Raft panics |

Two more conditions have only a unit test and an argument. A new leader makes no offer until an entry of its term is applied, which is Raft's own rule. And none makes one while the members are changing.
The proof of a membership needs a majority to have synced the commit of that change, and only the leader's messages carry a commit.

## Wrong guesses

Both were found by reading, and by no test.

- **The follower could tell its Raft with an empty append,** which would check the entry's term as well. But Raft acknowledges that, with an older index, and it would have replaced a newer acknowledgement that waited for a mirror. It is a heartbeat, whose answer is dropped.
- **The leader could read its log for a change of members.** A quick follower can acknowledge an entry that the leader has yet to store, and Raft's storage panics if it is asked for that. Changes are noted as they are saved, and no offer goes past the leader's own last save.
