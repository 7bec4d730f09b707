# A small site stays down after a staggered power cut

**Found by** a model tester of new fixes. [The fix for one old disk](one-old-disk-let-an-old-ledger-run.md) caused it.

**How it shows.** Three hosts, each a zone with an operator and a machine, lose power 12 s apart, in the order c, b, a. Zones a and c return, and the store is sound. Nothing is served until b returns. Likewise, once c and then b have died, a plain restart of a's agent stops the ledger. Each showed in 2 of 2 runs, and neither on ddde32ba. `whatif` gives no warning.

**Cause.** Zone c was dropped when it fell silent, so the places are a, b and the store. `View.doubts` needs every rule to hold without a's one restarted holder, which leaves only the store. To admit that holder again, or to add c, takes the same two places.

The doubt was right. Zone b's operator could have taken over with a and b, and a's disk could have forgotten that.

**Fix.** The ledger rules that takeover out beforehand. Once a zone is dropped, every takeover must seal the store. Once a second is silent, every write must reach the store or every operator. The ledger and a survivor then meet in the store, and neither need doubt a machine (`core/place/anchor.go`). Only sites with a zone of one or two holders do this. The record has a key of its own, which ddde32ba does not read.

| option | verdict |
| --- | --- |
| Trust an agent that restarts under the same boot of the kernel | It does nothing for a power cut |
| Let a majority of operators vouch | A takeover is made by one operator, and the others need not hear of it |
| Give the store both duties for good | A site with two zones would stop whenever the store and one operator were down |
| Strike the silent operators from the heirs | They could not go on if the last one died |

**Cost.** If a small site has run on one zone and the store, and the store then fails, the other zone's return helps only with every operator. With a zone dropped and another of one machine, a takeover needs the store. The ledger ends that duty within about ten seconds of the store's failure, but not if it has lost its quorum first (`TestTwoZonesOfOneMachineAreTakenOverWithoutTheThirdOrTheStore`). That is the very takeover that the doubt was about, so no rule allows both, and it takes three faults where a power cut is one. A model tester met it with zones of two machines, which gain nothing from that duty, and no longer have it. Operators of ddde32ba keep no duty, so a fleet that has one is only as safe against an old disk as that release.

**What remains.** A duty begins a few seconds after its zone fell silent, so a site with two zones that loses both at once has none (`TestTwoSmallZonesRestartWithOneOff`). Nor does it help while the store is away (`TestAZonesOnlyMachineRestartsWhileAZoneAndTheStoreAreAway`). In both, those that are away could have taken over with the machine that restarted, and all that answers would be the same if it had gone back.

**Tests.** `TestASmallSiteGoesOnAfterItsZonesLosePowerInTurn`, `TestTheLastZonesOnlyMachineRestarts`, and those in `core/place/anchor_test.go`. The seeds change the duty at any time, and catch seven weakened forms.
