# A call is for one volume, from one machine

**Problem.** A paused operator woke after its cluster had been deleted and made again, and its queued delete destroyed a live volume of the new one,
in 3 of 6 runs. Names restarted at `a.1`, and a scheduler call named nothing else. In the same way a member's certificate named only its cluster, and any agent's
opened every member's control port: one with no member of a cluster read its database, and one report of a made-up member stopped the ledger.

**Names.**

| option | why not, or why |
| --- | --- |
| Keep each name's last serial in the ledger | The names stay short, but an old or rebuilt ledger forgets it, and that is when it matters |
| The whole UID in the name | 26 more characters in every table and path |
| **32 bits of its hash** | Chosen. It needs no state, and shows whose a volume is without reading it |

People may leave the tag out. The simulation's delays and the placer's scatter use the name without it, so a drill with one seed repeats as before.

**Versions as well.** A name can't stop a late detach of a volume that has since left a machine and come back. So every call but a create names the version that its
caller saw, and otherwise does nothing. That costs no look: the reply has the volume as it is. A create has no version to name. A late one can make an empty
volume that nobody wants, which takes no machine's room.

**Absence.** A volume that a listing lacked for 4 s was taken for destroyed, and struck from the record. Now what was last known of it stands, and after 3 s the
operator asks for it by name. Asking about every volume that leaves the listing would cost a read for each that another replica deleted, so it asks only about those on record.

**Reports.** A floor counts only from a machine that the scheduler or the record says has the volume. Dropping the others outright looked enough, but an agent usually
hears of a move before two of the three operators do, and an idle member's floor is never sent again. So they are kept, and weighed again with each picture of the fleet.
Before its first listing an operator still shows the ledger every member that it hears of, since that is when an old ledger must be caught.

**A wrong first try.** A member's certificate took its UID from the record alone, and so could not be renewed by an operator that had started with no quorum.
`TestCertificatesRenewThemselvesWithNoQuorum` caught it. Such an operator now takes the agent's word, if the volume's tag fits.

**Left open.** An agent that knows a cluster's UID can follow its floors at another agent, which are an index and a revision. An agent learns who its fellows
are only with its next lease, so refusing strangers would leave a new member's machine without the others' floors for that long.
