package etcdhooks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/lease"
)

func TestALeaseRunsOutWhenItsClockSays(t *testing.T) {
	var clock LeaseClock
	s := serve(t, func(s *etcdserver.EtcdServer) { clock = Leases(s) })
	lessor := *Lessor(s)
	for id := range int64(3) {
		_, err := s.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: id + 1, TTL: 3600})
		require.NoError(t, err)
	}
	require.Zero(t, clock.Logged(lessor.Lookup(3)))
	clock.Set(lessor.Lookup(1), time.Now())
	clock.Move(func(l *lease.Lease, expiry time.Time, _ time.Duration) time.Time {
		if l.ID == 2 {
			return time.Now()
		}
		return expiry
	})
	require.Eventually(t, func() bool { return len(lessor.Leases()) == 1 }, time.Minute, 10*time.Millisecond)
	require.Greater(t, lessor.Lookup(3).Remaining(), 30*time.Minute)
}
