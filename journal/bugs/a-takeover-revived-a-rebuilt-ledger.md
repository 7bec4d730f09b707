# A takeover revived a ledger that had been rebuilt

**Found by** a model tester of the control plane. Two zones lost power, and a person rebuilt the ledger and gave an override in the third. The two zones came back cut off from it. One of their operators took the old ledger over and started the generation that was given up, so two generations took writes.

**Cause.** The store has two kinds of object: floors, which a start reads, and chains, which a takeover reads. A rebuilt ledger writes its floor at once, but no chain until it has heirs. The takeover saw only the old chains. Its new epoch then made the rebuilt floor look like something that a takeover had left behind.

**Fix.** A survivor reads the floors before it seals anything, and does not count a store whose floors it could not read. A floor from after a later rebuild refutes a ledger whatever their epochs are. Every rebuild begins an epoch.

**Not chosen.** To check only after the takeover would stop the old ledger under a generation above the rebuilt one, and that seal would spread to it. To have the rebuild seal the chains fences nothing, since a survivor outbids any seal.

**Cost.** Two more round trips to the store in a takeover, or 3 s if a store that it does not need hangs.

**Test.** `TestNoTakeoverRevivesALedgerThatWasRebuilt`.
