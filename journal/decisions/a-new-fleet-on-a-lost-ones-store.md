# A new fleet on a lost one's store

**The problem.** After a site was lost, a new fleet on the same store was given the same fleet file. It opened an empty cluster under each name, and reported it healthy.
Clients would have read no keys and written new ones, while the real data lay in the store.

**The design.** `apply` looks in the store for each name that this fleet has never had. If a cluster of that name has data there and was not deleted, the name gets a record with that cluster's UID and no volumes.
The planner does nothing for such an *inherited* record but report it `Blocked`. A restore in place is the usual override, with its fence, its leap of the revision and its wait for leases.

The restore gives the cluster a new UID. Nothing can show that the other fleet is gone, and fleets may share a store. Under the old UID, a false word would put two histories into one folder, where the same terms and indexes name different entries.
With a new one, the cost of a false word is two clusters, each with whole backups.

| option | why not |
| --- | --- |
| Restore without asking | The archive lacks the last seconds, so it loses writes, which takes a person's word |
| Refuse the `apply` | `list` and the alerts would show nothing, and on Kubernetes no object would say what to do |
| Reuse the block of a rebuilt ledger (`Unproved`) | Its way out is an override from the last snapshot, under the same UID. It refuses a restore in place, so it would drop the archive |
| Restore as an import, with a seed | It records no override, and waits out no lease |
| Put the revision into the printed command | It takes a listing of each archive inside one `apply`. `--latest` takes one when it runs |

**While the store is away,** `apply` could either refuse or guess. Each operator remembers its last listing of names, and a lost fleet adds none, so it refuses only for a name in that listing, or if it has none.
A simulated fleet goes on if its first store fails.

**A mount that is missing at the first start** hid the lost fleet, since a new fleet marked whatever it found.

| option | |
| --- | --- |
| Have a person claim every first store | It breaks every install that follows the last release's pages, and the person is no better at seeing a missing mount |
| Refuse a directory on the root file system | Tests and small fleets keep their store there, and a mount point may lie on a data disk |
| **Ask `/etc/fstab`** | Chosen. It misses a mount that is made by hand or by a unit |
| **Have two operators see each other's files** | Chosen. A store is shared between hosts, and a bare mount point is not |

What is left is one host, with no entry for the mount. Take two such hosts: on one the directory is new and meant as the store, and on the other someone has yet to type `mount`.
Every file and every answer of the kernel is the same on both, so a program does the same on both. It must open clusters on the first, so it opens them on the second.

**A wrong guess.** The first version passed on the simulation, and would have stranded every `EtcdCluster`: the controller takes a new UID for a namesake's. It now notes no UID until the restore.
