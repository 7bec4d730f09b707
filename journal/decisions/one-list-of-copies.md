# One list of copies, and none destroyed unread

## The problem

Recovery, `plan`, `salvage`, the ledger's rebuild and deletion each chose copies by rules of their own. Eight filters picked among the
mirrors, and each had been added for one bug. Wherever two of them disagreed there was another:

| what happened | the cause |
| --- | --- |
| A cluster was rebuilt from the archive while uploads failed, its ledger was rebuilt, and it lost every volume again. An acknowledged write was then nowhere | The rebuild left the older generation's mirrors off the record, and a keeper deleted whatever the record lacked |
| After a rebuild, an override neither kept nor counted the writes that only an unconfirmed mirror had | Recovery read such a mirror, and the override's filter did not |
| `plan` said that no wait would help, though a keeper's return would | It looked only at volumes |
| `salvage` after an override exited 3, with the missing writes in an older mirror | Only the case with no base joined mirrors |
| `delete` destroyed a volume that held another cluster's data | It went by a note in the record, which a silent agent, a pause or a rebuild left unwritten |

Two mistakes are behind all five. A mirror's state decided whether it was read, though it bears only on whether the mirror may stand in for its
member. And a missing entry was taken for an order.

## What we built

`Cluster.Copies` lists volumes and mirrors with one of four uses: counted, spare, kept and doomed. Every mirror of the history is sealed and heard,
and `evidence` looks at its state in one place, where it counts voters. Logs are joined at an entry of equal term and index, so nothing else about a donor need be true.

A mirror is deleted only when the record says `discarded`. A volume is deleted only after its agent has checked the manifest and the log, under the lock, against the
cluster that the order names.

## The options

### How a keeper learns that it may delete

| option | why not, or why |
| --- | --- |
| Absence from the record, with a rebuild that lists more | A trial of six changed lines passed the first case above. A keeper that is away during the rebuild still loses its mirror |
| A second list, of orders | A new field in every record that has released a mirror. An operator of 9e8158b refuses a record with a field that it does not know, so one release would stop it in mid-upgrade |
| `released` as the order | It would mean two things. A released mirror can still give a tail |
| **Two more states in the one list: `idle` and `discarded`** | An older operator passes over a state that it does not know |

An order for a keeper that is away would stay on record for as long as that machine is dead. So it is struck off, which deletes nothing, and a keeper that asks about
a mirror which the record lacks has it listed again as `idle`. The same path takes up the mirrors that a rebuild could not see. It costs three writes to the record for each such mirror.

### What the agent does with an order

Our first plan had the agent wipe the volume under its lock. That is no safer than a check: data that a person puts there after the wipe is destroyed by the scheduler's call all the same.
It is also worse. A scheduler's call carries a version, which a rebuild of the ledger voids, and a late wipe from a lost ledger would have needed a second such fence. So the agent only checks, just before the call.

The check reads the log's etcd cluster ID as well, which covers a volume whose manifest is lost. That ID is a hash of the cluster's UID and a generation, so the agent can tell that a log is
another's, and can't tell whose.

### A comparison that proves too little

Take a copy that ends at revision 3 with the key `k`, and members that have compacted to revision 5 and lack `k`. Either they lost it, or the tenant deleted it at revision 4 and the compaction removed both rows.
The members' databases are the same in both runs, so nothing that reads them can tell. The running sum would, and is known only for their last 4,096 changes. The same goes for a lease with no keys that the members lack: it looks like one that ran out.
A lost lease that had keys shows as missing rows or as orphaned keys.

| option | cost |
| --- | --- |
| Keep such a copy for good | A tenant that compacts every 5 minutes, as Kubernetes does, would keep every volume that was away for that long |
| Upload it | A zone of the reference fleet returns with about 5,600 volumes of 2 to 8 GB |
| Keep it for the retention period | That zone would have no room for its members for 23 hours |
| **The same, while its machine is at most three quarters full and not drained** | The reference fleet's machines are two thirds full after the loss of a zone, so a recovery still finds room |

### A kept copy on a drained machine

A mirror belongs to its keeper's disk, and a volume on plain hosts to its machine, so a drain used to give up on both.

| option | why not, or why |
| --- | --- |
| Copy it to another machine | A volume's name is in its manifest and is never used twice, and the copy would need moving again at the next drain |
| Upload its files, and read them when a salvage asks | The operator would need 8 GB of scratch space beside the ledger |
| **Upload what a salvage would print, and a volume's files as a tar file** | Both are streams. Each is read twice, since the store checks an upload against its size |

The store has a note for each upload, so a rebuild of the ledger loses none. The record lists those of each override too, so that `salvage` exits 3 if the store does not show one.
A volume with another cluster's data is not uploaded, since the erasure of that cluster would miss it.

## What the seeds found

The simulation checks each order against the truth: no copy that alone holds an acknowledged write is destroyed. 4,000 ordinary seeds passed, and the aimed blows then found three gaps.

| the copy | what went wrong |
| --- | --- |
| A mirror that was found after an override of an unproved cluster | The rebuild had guessed too early a generation, so no loss on record covered the mirror's. We had assumed that one always does |
| The source of an abandoned rebuild from the archive | The record calls it fresh until it has run, so an override did not keep it |
| A retired volume of a generation that the ledger lost | It was never deleted, but was compared for ever with members that will never reach its term |

## What it costs

A dead machine's volume is attached elsewhere and read before a deletion destroys it. If it can't be, the deletion is blocked until a person gives `--confirm-stopped`, and the volume is left.
An old mirror stays on record while its keeper is away. A hot recovery has no new wait: it asks for the extra mirrors with the others, and decides as soon as a majority has testified.
