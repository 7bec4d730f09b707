# A lone voter has two mirrors

**Problem.** After a hot recovery a cluster runs on one voter and its mirror. If that voter's disk was lost, the mirror was the only copy of the newest writes
until the next generation opened. That takes seconds with a ledger, and has no end without one. In an outside check the keeper died 17 s later, and the cluster was blocked.

| option | a second copy after | why not, or why |
| --- | --- | --- |
| An operator copies the sealed mirror to another keeper | Over 1 s | It needs the ledger |
| The keeper uploads its mirror when its member goes quiet | Over 1 s | The upload proves nothing unless the mirror is sealed first. A keeper that seals by itself turns a short pause into an outage that only the ledger can end |
| **The voter has two mirrors from the decision on** | At once | It needs no new rule, message or format. Either mirror is evidence, and a dead keeper's is released without waiting for a successor |

The first two were argued, and not built. The generation still opens on one mirror, so a fleet with no third machine loses nothing.

**Cost.** Twelve clusters recovered side by side on a 32-core VM at a load near 90, twice with each build. The median from the decision to the source's answer
went from 28 and 34 ms to 51 and 60 ms. Time to writable was 1.8 s with one mirror, and 1.8 and 1.9 s with two. A full storm was not measured.
With no ledger, either of two keepers can now stall a lone voter.

## Wrong guesses

**That two mirrors were enough.** `scenarios/lone-voter-then-keeper.yaml` still failed. Both mirrors began where the old volumes end, which is right while those
volumes exist. In a burnt zone the base is the archive, which is up to 7 s behind, and only the last generation's mirror had the entries in between. Its keeper is
often one of the new two.

| how to close that gap | why not, or why |
| --- | --- |
| Archive as the generation opens | It races the second fault, and sends every recovering cluster to the store at once |
| Begin each mirror 5,000 entries back | 16 MB at the fleet's mean, where about 50 entries are needed |
| **Agents report how far they have archived, and a mirror begins there until two keepers have those entries** | One more figure in a report |

The first version of that left one cluster of nine blocked. It looked the figure up on the volume's machine, and a volume that is known to be destroyed has none.

| build | that scenario |
| --- | --- |
| One mirror | fails |
| Two mirrors alone | fails |
| One mirror that may reach back | fails |
| Both changes | passes, with two seeds |

**That the second mirror could not delay an opening.** The source answered only once all its mirrors had aligned, or after 500 ms. When two voters had been cut
apart, the second keeper was the other voter's machine, so the whole wait was spent. The second mirror now gets 50 ms after the first.

**Still open.** An operator that started after the zone died has no report of the archive, and nor does one whose agents are of release 9e8158b. The gap is then open until the new leader has archived, about 3 s later.
