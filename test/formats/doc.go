// Package formats opens what each release stored, and requires that all of it still works.
//
// A file in testdata is the directory of a stopped fleet, as that release left it: manifests, members'
// notes, etcd's files, the agents' state, the ledger with its certificates, the scheduler's journal and the
// backup store. Only logs, keys and TLS certificates are taken out. A sample is never changed or made again.
//
// Each has two clusters. shop was recovered from the loss of a zone, and bank was overridden, so that two of
// its volumes are kept. The key /before was put in both at first, and then /after-recovery and /after-override.
package formats
