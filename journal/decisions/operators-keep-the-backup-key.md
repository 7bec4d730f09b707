# Only the operators have the backup key

**The problem.** Every agent had the key file and the whole store, so one machine could read every tenant's data. We had [left that open](../bugs/access-5-no-revocation-or-encryption.md), since any agent may be given any cluster to restore.
The fix had to keep old backups readable, keep `age -d` working with no fleet, and keep archiving going while the operators are away.

**The design.** Archiving needs no secret, since age encrypts to a public key. Reading is rare, and an operator orders it anyway. So an agent gets the public half, and sends an operator the header of each object that it must read.
The operator returns that object's file key if the machine has a volume of the cluster, or is carrying out a restore for it.

An agent can write anywhere in a shared store. It could copy another cluster's object into its own folder and ask for the key. So each header now has a stanza that names the cluster. age's MAC covers it, and stock age ignores it.
An object of an earlier release has no such stanza, and the operator compares the header with the one at that key. The copying trick works on those, but every agent of that release had the key itself.

| option | why not |
| --- | --- |
| A key for each cluster, derived from the fleet's | It leaves lasting secrets on machines, even after a member has moved. Old backups would still need the operator to open them, so it is this design and more |
| A random key for each cluster, in the ledger | A lost site would lose them |
| Short-lived store credentials for each cluster | Archiving would stop in a long outage of the operators. A directory has none, and S3 servers differ in how they issue them |
| Encrypt by default, with a key from the fleet's authority | A new fleet could not read a lost one's store |

**Cost.** A rebuild from the archive makes one call to an operator for each segment, 16 at a time, beside the `GET` that it already makes. We did not measure it.

**The simulated store** is ours, so it does narrow access. It asks the operators, remembers a yes for five minutes, and reads the scheduler's list while they are away. Asking only the operators would have stopped the archive of a leader that was elected during their outage.

**What is left.** A machine's mount or bucket credential still lets it delete or forge any backup, and read them all if there is no key. [The manual](../../docs/reference/backup-store.md) says so.
