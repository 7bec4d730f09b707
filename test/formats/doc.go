// Package formats opens what each release stored, and requires that all of it still works.
//
// A file in testdata is the directory of a stopped fleet, as that release left it: manifests, members'
// notes, etcd's files, the agents' state, the ledger with its certificates, the scheduler's journal and the
// backup store. Only logs, keys, TLS certificates and the note of its directory are taken out. The name of
// the authority, which identifies the fleet, is put in authority/name.txt. A sample is never changed or made again.
//
// Each release's sample has two clusters. shop was recovered from the loss of a zone, and bank was overridden, so that
// two of its volumes are kept. The key /before was put in both at first, and then /after-recovery and /after-override.
// From 9e8158b on, shop also has three mirrors, a lease that holds /leased, and /archived, which was put after its last snapshot.
//
// 9e8158b-midway has three paused clusters, each with the key /before. recovering is Opening after the loss of
// its machines. accepted is Closing, with an override that waits for the members' leases. decided is Opening
// after an override, and waits out the revoked lease of /lock.
//
// 0.1-deleting has the paused cluster leaving, whose deletion was ordered. The key /late followed its last backup, and
// the store lacks it.
//
// The releases before 0.1 had no numbers, so their samples are named for their commits. The script make-samples makes a new release's.
package formats
