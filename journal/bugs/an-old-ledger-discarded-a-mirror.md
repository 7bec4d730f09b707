# An old ledger discarded the mirror of a generation that it had forgotten

**Found by** the seeded simulation, disaster 3541. The checker then [stopped looking](../decisions/counting-excuses.md).

**How it shows.** A generation opens on one volume and its mirror. The ledger goes back to before that, with every note of its decisions, and the volume is lost. The ledger abandons the generation, and discards the only copy of its writes.

**Cause.** Such a mirror was discarded on the record's word that its generation never opened.

**Fix.** A keeper says whether a mirror has held a client's write of its own generation. A member writes only empty entries, changes of members, alarms and the upkeep of leases before it opens. The planner discards an abandoned generation's mirror only once it is sealed and shows none.
Otherwise it is kept, with an incident, and `salvage` prints it. Having the keeper refuse the order was weighed, but the record would then call a kept copy doomed.

**Tests.** `TestAnAbandonedGenerationsMirrorGoesOnlyIfItShowsNoClientsWrite` and `TestOnlyAClientsWriteInItsOwnGenerationShowsThatAMirrorServed`. The checker's `doomed` runs before `decidedUnawares` again, and the weakened form is "an abandoned generation's mirror is discarded unread".

**Cost.** Those mirrors stay until the next try, or until the cluster is whole. A keeper decodes entries until it has seen one write.

**What remains.** The cluster still goes on without those writes, which is a limit of a ledger that goes back unseen. A generation whose only writes revoked leases passes for unopened, and so does any whose keeper runs an earlier release.
