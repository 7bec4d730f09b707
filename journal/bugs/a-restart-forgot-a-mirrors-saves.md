# A restarted member aligned a mirror that had gone back

**Found by** the seeds: 806 of the blow "ledger goes back with the keepers' disks".

**How it showed.** A majority had been replaced. The ledger, every note of its decisions and the keepers were put back from a copy. A member of that majority had restarted, so it aligned its unsealed mirror, and the old generation committed again.

**Cause.** A running member refuses a mirror that lacks a save which it had answered. That knowledge ended with the process.

**Fix.** The agent gives a starting member its floor, which every mirror has held. A mirror that ends below it is lost. The floor goes in the environment, since in a rollback the agent starts a program that would refuse a new flag.

**Wrong guess.** That the floor would do. Seed 806 reports no floors. A member with none now asks for its volume's commit. To ask for that always would cost a mirror at most crashes under load, since a follower runs ahead of its mirror.

**Cost.** A member that restarts while its mirror is being filled, or with no floor, may need that mirror replaced.

**What must remain.** The member now does what one that kept running does: it waits for a release. An old ledger that nothing in reach exposes gives one, as it would for a keeper that had died. That is [the ledger's limit](../decisions/places.md#what-must-remain), and seed 806 now ends there. So does a mirror that goes back only to just before its seal, and a ledger that goes back, with all its notes, to before a cluster first opened.

**Tests.** `mirrored` `TestAStartRefusesAMirrorThatEndsBelowItsFloor`; `TestARestartedMemberRefusesAMirrorThatWentBackWithTheLedger`, which now has a blow of its own in place of one seed; a weakened form under rule 12.
