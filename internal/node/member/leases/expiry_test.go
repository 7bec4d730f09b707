package leases

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/lease"
)

type leaseTable struct {
	lease.Lessor
	leases map[lease.LeaseID]*lease.Lease
}

func (t leaseTable) Lookup(id lease.LeaseID) *lease.Lease { return t.leases[id] }

func TestASlowLeaderBeginsNoRevocationWhileAnotherIsUnderWay(t *testing.T) {
	first, second := lease.NewLease(1, 2), lease.NewLease(2, 2)
	table := leaseTable{leases: map[lease.LeaseID]*lease.Lease{1: first, 2: second}}
	l := &Lessor{Lessor: table, doomed: map[*lease.Lease]bool{first: true}}
	require.Equal(t, []*lease.Lease{first}, l.onlyRepeats([]*lease.Lease{first, second}), "its revocation may have been lost")
	delete(table.leases, first.ID)
	require.Equal(t, []*lease.Lease{second}, l.onlyRepeats([]*lease.Lease{second}))
}
