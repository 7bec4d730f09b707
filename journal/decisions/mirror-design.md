# How a mirror is kept equal to its member

**Problem.** Time to writable was 19 s in a storm and 42 s for one 2 GB cluster on a 125 MB/s volume, nearly all of it a volume's move and etcd's boot.
With zonal volumes there was no recovery. The evidence has to be outside the place that dies before it dies, and must never be behind what its member promised.

## One kind of save

An append, an overwritten tail, an installed snapshot and the alignment at each new connection were four messages in the first sketch. They are one:
"the log is what it was up to this entry, and then these". An alignment or a snapshot adds the membership, and only then may the entry be one that
the mirror lacks. What it had is then kept as an earlier piece, since a lagging base may need it. `mirror.State.Apply` is the only code that changes a mirror. The
keeper runs it on each save and at each start, the member runs it to know its own log, and the seeded simulation runs it too.

| how to align | cost at a reconnection | why not, or why |
| --- | --- | --- |
| Send the volume's whole log | 10,000 to 50,000 entries, 33 to 165 MB at the fleet's mean of 3.3 KB | The member stalls meanwhile, and it must be atomic |
| Number the saves, and send the missing ones | One save | etcd's log has no field for the number, and equal numbers can sit on different logs |
| **Compare the logs' shapes, and send what follows the last shared entry** | One save, as a rule | Equal term and index means an equal prefix, which Raft already rests on. One frame, so it is atomic |

Because the member keeps the same state in memory, a frozen member testifies with no file read, whatever its size.

## When a new mirror starts to bind

Waiting for a mirror from the moment that it is noted would stall a sound member for a dial, a ledger read and a sync, and for seconds if the
chosen keeper is dying. A mirror is evidence only once it is in force, which needs its alignment, so saves wait from the alignment on. One that was
noted before the process started may be in force already, and binds at once.

## Attaches and releases

They come late, twice and out of order, to the agent, to the member and in permits. Ordering them needs a counter that survives a rolled-back
volume. A set needs none: a mirror is waited for if it was ever attached and never released, and three copies of the notes merge by union.
A volume that goes back to before a release then waits for a mirror that has left the record. The planner puts that ID back on record as
released, by compare-and-swap, and only then tells the member. Telling it at once would be wrong: an operator with an old record would release a mirror that another had just put in force.

## No verb makes or trims a mirror

A keeper must read the ledger before it answers a member anyway. That one call also says where an empty mirror should begin, what may be trimmed and
whether the mirror is still wanted. So the planner has no step for any of those, and a keeper that was away for a month tidies itself.

## The tail goes through the operator

| path | hops | why not, or why |
| --- | --- | --- |
| The source's agent fetches it from the donor | 1 | The donor would have to be told who may read a tenant's entries: a ledger read or a signed grant |
| **The operator relays it** | 2 | No new trust. A survivor is usually a few entries behind, or none, and then there is no call at all |

## A crash while the source is carried

The design allowed repeating each step after a crash, with a member that boots frozen. A crashed source needs a cold boot either way, so its generation is
abandoned and the next is an ordinary rewrite with the same tail. That costs one generation number, and there is no frozen boot to get right.
A carried identity may start again only if its log has committed in its generation.

## Who is mirrored

A cluster has at most seven voters in two memberships, so `cover.Choose` tries every set, and a well-spread cluster ends at the first. A rule by layout ("one for a badly placed cluster") was wrong
for four of five in one zone and for every removal. A test checks every layout of three and five on two and three zones, with a removal in flight.

## What was checked

Every byte of a mirror's segments was altered in turn: each was reported as damage, or fell in the last frame, which passes for a torn save and which
the member's floor then bounds. The segment reader was fuzzed for 24,000 inputs with nothing found. Its first run showed 9 inputs in 20 s, which looked
like a hang in the reader; it was the fuzzer minimising an input.
