package member

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"
	"golang.org/x/sync/errgroup"
)

const (
	// quorumWait is how long a leader listens for a quorum before it holds the leases.
	quorumWait = 300 * time.Millisecond
	// maxRenewals bounds the renewals in flight. One for a lease that has already run out blocks.
	maxRenewals = 64
)

// holdTenantLeases renews the tenant's leases for as long as the tenant can't (rule 6). Only a
// leader lets leases run out, and etcd starts them all afresh with each new one.
func (m *member) holdTenantLeases(ctx context.Context) {
	var lastCommit uint64
	for nextChore(ctx) {
		commit := m.node.CommittedIndex()
		committing := commit != lastCommit
		lastCommit = commit
		open := m.gate.Shut() == nil && m.gate.LeaseLeft() > choreEvery
		if !m.node.leads() || open && committing {
			continue
		}
		root := m.node.AuthStore().WithRoot(ctx)
		list, err := m.node.LeaseLeases(root, &pb.LeaseLeasesRequest{})
		if err != nil || len(list.Leases) == 0 || open && m.hearsQuorum(ctx) {
			continue
		}
		// A leader with no quorum would log a revocation, and a recovery commits the whole log.
		var renewals errgroup.Group
		renewals.SetLimit(maxRenewals)
		// etcd lists the soonest first. Those that have run out go last, or they could fill every slot.
		for _, l := range slices.Backward(list.Leases) {
			renewals.Go(func() error {
				if m.node.leads() {
					_, _ = m.node.LeaseRenew(root, lease.LeaseID(l.ID)) // it may have been revoked since
				}
				return nil
			})
		}
		_ = renewals.Wait() // none returns an error
	}
}

func (m *member) hearsQuorum(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, quorumWait)
	defer cancel()
	return m.node.ReadIndex(ctx) == nil
}
