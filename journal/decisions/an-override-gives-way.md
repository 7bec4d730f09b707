# An override gives way until it opens

**Problem.** Two fault scripts lost writes that a majority in reach still had.

- Two paused members woke under hung agents while an override waited for their leases. They acknowledged about 100 writes, and the override ran anyway. Only agents passed on what members committed, and nobody asked the members of a closed generation.
- The majority returned just after the decision. The cluster opened 20 s later without its write. The decision had retired those volumes and overwritten the survivor's log, [so it stood](../bugs/a-decided-override-stands.md).

The second window is as long as the opening takes: the copy of the survivor's database, its boot, and a full copy to a second voter. That grows with the database, and has no end while the backup store is down.

**Design.** The decision keeps the record as it found it (`fleet.Provisional`). Each pass then judges that record again, with the same function as before the decision. If it gives a source, or the old generation has committed more, one write puts it back and makes the override's generations void. The opening is a write of the same record, so only one of the two happens. From there the recovery is an ordinary one, and so is its audit.

With three voters, one returning machine is a majority only together with the survivor. So the survivor's agent keeps the old member directory, and swaps it back under the next seal.

| way to keep the survivor's log | for | against |
| --- | --- | --- |
| Count its testimony in the certificate, and keep no data | No change to the agent | If it is the freshest, or the other witness is a mirror, its entries or its database are needed |
| Upload a snapshot, and start new volumes from it | The survivor is never touched | At 40 MB/s, 8 GB takes 200 s each way, in every emergency |
| Copy it to a new volume on another machine | It would suit a survivor with a full disk | A new transfer between agents, one more volume's room, and two copies over the network before the opening |
| **Keep the old directory beside the new one** | The rewrite already worked on a copy, so the peak is the same, and nothing more is copied | The room is held until the opening, and not only during the rewrite |

A survivor with no room for a second database fails its rewrite, as before, and is left as it was. The cluster is then blocked with that cause, and still gives way.

| way to lapse | against |
| --- | --- |
| Go straight to a lossless certificate | If that generation is abandoned, the survivor's rewritten log would speak for its old member. Void generations are needed anyway |
| Take the generation's number back | Seals, fences and certificates all assume that it only rises |
| Make the override pending again | A person's consent would outlive the evidence that it was given for |

**The store is told first, on every platform.** So its copy says only that a generation *may* have opened: the write that follows can lose to a lapse. A rebuild therefore takes an opening that no volume has noted for unsure, and doubts the voters that were given up while they are unread. A lapse needs no store, since the store being down is the likeliest reason for a long wait. It trusts the ledger that the generation never opened, as every abandonment does (rules 6 and 17). A volume that knows better holds the cluster, and its agent refuses to undo it.

**What never gives way.** `restore` and `keep`, where the person wants something other than what a majority has.

**After a rebuild of the ledger.** At first the override of a record that a rebuild had blocked stood too. No majority proves such a record, and its missing volumes may hold an opened generation that the ledger has lost.
The ordinary lapse is wrong for it: that makes every generation void from the record's own to the override's, and the lost one is among them.

| option | verdict |
| --- | --- |
| Have the ledger survey the volumes during the opening | Covers volumes that nothing lists, but the opening would have to wait for a second writer's verdict |
| Take the generation's number back, as a rebuild does | The survivor is put back under the override's seal, which then contradicts the record for good |
| **Lapse when any missing volume returns with data, and leave the lower generations in doubt** | The same test as before the decision. The survey sets the lapse aside, restates the record, and puts the lapse back on top |

Such a record is proved only once every volume is read, since the override may have replaced the store's word of a forgotten one. If one is still missing, the person gets a new plan that weighs those which returned.

My first version lost a write in one of 3,000 disasters. It offered the old plan again in the seconds before the next survey. A second override then began from the volume that had returned, which contradicted the record, and the survey
replaced that record with the volume's own copy, which knew of no lapse. The first override's source passed for a generation that had opened. Now no plan is offered on a doubt that is out of date, and a lapse outlasts the record's replacement.

**Wrong guess.** The first version put back every member. The seeds found within 300 runs that a blank volume is freed as soon as it is retired, and that the call then arrives after the lapse. Those stay retired.

**Cost.** An override on a local fleet now needs the backup store, as it did on hosts. Its opening waits up to 10 s for a volume that has returned to be read, and up to 20 s for a majority that can be moved.

**Tests.** `acceptance` `TestAnOverrideThatWaitsToOpenGivesWayToAMajorityWithItsSurvivor` and `TestAnOverrideLapsesWhenMembersCommitUnderHungAgents`; `plan/giveway_test.go`; `agent/aside_test.go`; two aimed blows in the seeds, with weakened forms under rule 10.
