# An explicit record, and a planner whose questions change nothing

## The problem

A review of 9e8158b counted 223 fields in a cluster's record. Its three phases were assigned in eight files of three
packages. `MinRevision != 0` meant "override" in 25 comparisons. 39 of the planner's boolean methods could change state,
most of them by starting a timer, and one filter evicted members. A timer ended whenever a pass did not happen to ask about
it. Four bugs of that kind had each left a function whose only job was to keep one timer alive.

Several changes to safety rules were waiting on this code, so the work had to prove that it changed nothing else.

## The proof: a hash of each seed

`go test ./internal/lab/seeded -run TestHashes -v -hashes 1500` prints a hash for each run. It covers the trace, which has
every step and conclusion with its time, the counts, and each version of the record as JSON with sorted keys. So it does
not depend on Go's layout, and it notices a timer that wakes an operator at another millisecond.

## The record

| option | for | against |
| --- | --- | --- |
| Nested JSON, under a new format | The stored record would read as the Go does | A 9e8158b operator refuses a newer format, so no fleet could upgrade one part at a time. Scripts read `explain -o json` |
| Any Go shape, with a codec to the flat JSON | `Recovery` could hold maps by volume, and `Deletion` could be a pointer | See below |
| **Embedded parts** | The same JSON fields, and no codec. `c.Phase` reads as before | Keyed literals name the part: 40 files changed, by a tool. Findings stay on each member |

The codec was the first plan. It fails in a way that no seed would show. The ledger and the RPC layer find a later release's
fields with `DisallowUnknownFields`, and `encoding/json` does not pass that option into an `UnmarshalJSON`. An older operator
would have read a newer record, dropped the unknown fields and written it back. A codec that is always strict would break the
readers that must be lenient, such as the commands.

So `Cluster` is a `Spec`, a `State` and a `Status`. `State` embeds a `Recovery` and a `Deletion`, and a member embeds its
`Findings`. `Open` zeroes the recovery and all findings, so a field that is added to them needs no code to end it. Only
`fleet/transitions.go` assigns a phase, which a test checks. 3,076 hashes were the same before and after (3b1ee48).

An origin's kind is a method, and no stored field. Old certificates lack the field, so it would have needed the same codec, and
could have disagreed with `MinRevision`. The kind is called `NewHistory` and not `Override`, because a new cluster that reuses a
name has it too. `StillShort` and `Crashing` stayed in the witness: they are worked out for each case, and never in the record.

## The planner

A timer is now a `watch`: a condition, this pass's answer, and a grace. `observe` is the only method that starts or keeps one.
Yes starts it, no clears it, and unknown leaves it, which replaces the four keeping functions. `lasted` only reads.
`TestQuestionsChangeNothing` finds each method that changes the planner, and requires a statement of its own for every call.
On the old code it found 37 such methods that returned a bare bool, and about 140 calls inside conditions and expressions.

The wrong guess was that every timer could be observed once a pass, with the same hashes. There are two kinds:

- **A member's state:** it hangs, boots, is out of reach, is not mounted, or can't be read. The old planner asked about these for
  different members on different paths. They are now observed at the start of each pass.
- **A wait:** for a keeper, a warm joiner or a fence. It has no start until the planner comes to wait. Observed from the first
  pass, a grace of 20 s could be over before the thing that it waits for was asked for. These stay where they are, as calls of `wait`.

The first kind changes behaviour, so the two effects were measured apart, on 1,255 runs:

| build | hashes that differ |
| --- | --- |
| All the restructuring, with `lasted` patched to observe what it is asked, and no observation at the start | 0 |
| As committed | 60 |

The change also removes the cause of the four earlier bugs, of which a fifth was still there. One pass with no proof of a quorum
restarted the 10 s for which a volume out of reach is waited for, so on a busy machine its member might never be replaced.
`TestAVolumeStaysOutOfReachThroughAPassWithNoProof` failed on the old planner. No member is timed while its generation is closed,
since it is then stopped on purpose.

## What was left

- **The four checksummed envelopes** have four stored layouts, and their sums cover three different things. With the same bytes, one
  writer would need an option for each difference. They can merge only with a change of format.
- **The marks of 2d3517c's wrong copies** (`Eviction.Unsound`, a member's `ruling`). 9e8158b carried them on unconverted. Today's form
  of that fact is a CORRUPT alarm, which takes a committed entry, so it can't be made on opening a file. Dropping the marks would let
  a copy that is known to be wrong become a source.
