# The source is a base and a tail

**Problem.** The freshest volume was always the source. So a recovery had to move a volume and boot it, even with a survivor running
a few entries behind. A [mirror](../../docs/internals/safety.md) has the freshest log and no database, and can't be a source at all.

**Decision.** The freshest sealed log still decides the history. Any database of that history is then brought up to it (`evidence/base.go`).

## What makes a base

| option | |
| --- | --- |
| A member of the closed generation, which passed rule 7 | Not enough. When a lone voter's volume is lost, only volumes of earlier generations are left |
| Track each volume's ancestry in the record | The record forgets abandoned generations, and a rebuild of the ledger forgets everything |
| **It shares an entry with the history, by term and index, at or after all that it has committed** | Chosen. Terms are unique across generations, so that one test covers old volumes, abandoned generations and overrides, whose logs share no entry with earlier ones |

A volume of the closed generation that fails rule 7 is still no base, although the test would allow it: what made it old may not be all that is wrong with it.

The tail is joined backwards from the freshest log, each time through the log that reaches back furthest. A test cuts 20,000 sets of logs from
random trees of histories, and checks both that each tail is right and that no possible one is missed.

A base whose log runs past the end of the history, with no tail to overwrite that, is refused. Raft has no message that only truncates.

A retired volume is a base only until its deletion is asked for, and that now goes on record first. Before, one operator made it the source while another's
call to delete it was on its way (seed 304113).

## Which base

One that can keep running comes first, however much it lacks: a top-up replays about 13,000 entries a second, and a boot reads the whole database.
The planner holds a verdict that would do for up to 1 s while such a member has yet to testify. Otherwise a cold volume's reply could win by a millisecond.

**Only the first try is hot.** After an abandoned generation every member is killed and read. A second hot try might save a boot, but the first may have
failed because of that very process, and then nothing would end the loop.

## A lone voter

Its volume alone is a majority, so the verdict could come before its mirror has spoken, and the mirror is the only disk that can show the volume to
have gone back. So the planner waits for a keeper that answers. If the member itself has reported its mirror to be ahead, that goes on record before
it is killed, and its volume is then a base and no evidence.

A source that kept running has the same member and cluster IDs as before, so an old copy of its log passes every check of identity. Its log,
and any mirror, must end in a term of the generation that it speaks for.

A cluster whose lone voter is silent is not closed until some database is in reach. Closing could gain nothing, and the voter may only be paused.
It also waits 3 s, since no survivor can raise an alarm: one stale look was enough to force a sound cluster, in about 1 seed of 15,000.
