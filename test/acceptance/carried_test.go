package acceptance

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/access"
)

const shopOfFive = `
topology: {zones: 3, racksPerZone: 3, machinesPerRack: 1, operators: 3}
rebalance: false
world: {preset: reference, volumes: zonal}
clusters:
  - {name: shop, members: 5, layout: [z0, z0, z0, z1, z2]}
`

func (u user) membersIn(zones ...string) []sim.Process {
	return slices.DeleteFunc(report[[]sim.Process](u.t, u, "sim", "ps"), func(p sim.Process) bool {
		return p.Role != "member" || !slices.ContainsFunc(zones, func(zone string) bool { return strings.HasPrefix(p.Machine, zone) })
	})
}

// connectionTo returns one through the stable address, unless that always prefers the leader to this member.
func (u user) connectionTo(member sim.Process) *grpc.ClientConn {
	wanted, err := u.etcd().Status(u.t.Context(), member.ClientURL)
	require.NoError(u.t, err)
	for range 200 {
		conn := u.etcd().ActiveConnection()
		reached, err := pb.NewMaintenanceClient(conn).Status(u.t.Context(), &pb.StatusRequest{}, grpc.WaitForReady(true))
		require.NoError(u.t, err)
		if reached.Header.MemberId == wanted.Header.MemberId {
			return conn
		}
	}
	require.NotEqual(u.t, wanted.Header.MemberId, wanted.Leader)
	conn, err := u.etcd().Dial(member.ClientURL)
	require.NoError(u.t, err)
	u.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// keepUsing writes, reads, watches and renews a lease on each connection, with no retry. The first error fails the test.
func (u user) keepUsing(conns []*grpc.ClientConn) (stop func()) {
	going, cancel := context.WithCancel(u.t.Context())
	var clients errgroup.Group
	for i, conn := range conns {
		round := u.roundOn(conn, fmt.Append(nil, "key", i))
		require.NoError(u.t, round(1))
		clients.Go(func() error {
			var longest time.Duration
			var ended time.Time
			for version := int64(2); going.Err() == nil; version++ {
				began := time.Now()
				if err := round(version); err != nil {
					return fmt.Errorf("client %d: %w", i, err)
				}
				if took := time.Since(began); took > longest {
					longest, ended = took, time.Now()
				}
			}
			u.t.Logf("the longest round of client %d took %s, and ended at %s", i, longest, ended.Format(time.StampMilli))
			return nil
		})
	}
	return func() {
		cancel()
		require.NoError(u.t, clients.Wait())
	}
}

// roundOn returns one use of each kind of call, which checks that the write was applied once and its event came once.
func (u user) roundOn(conn *grpc.ClientConn, key []byte) func(version int64) error {
	t, kv := u.t, pb.NewKVClient(conn)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	watch, err := pb.NewWatchClient(conn).Watch(ctx, grpc.WaitForReady(true))
	require.NoError(t, err)
	require.NoError(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key}}}))
	_, err = watch.Recv()
	require.NoError(t, err)
	lease, err := pb.NewLeaseClient(conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 60})
	require.NoError(t, err)
	renewals, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx)
	require.NoError(t, err)
	return func(version int64) error {
		var calls errgroup.Group
		calls.Go(func() error { _, err := kv.Put(ctx, &pb.PutRequest{Key: key, Lease: lease.ID}); return err })
		calls.Go(func() error { _, err := kv.Range(ctx, &pb.RangeRequest{Key: key}); return err })
		calls.Go(func() error { return renewals.Send(&pb.LeaseKeepAliveRequest{ID: lease.ID}) })
		calls.Go(func() error { _, err := renewals.Recv(); return err })
		if err := calls.Wait(); err != nil {
			return err
		}
		reply, err := watch.Recv()
		if err == nil && (len(reply.Events) != 1 || reply.Events[0].Kv.Version != version) {
			err = fmt.Errorf("the watch gave %v after write %d", reply, version)
		}
		return err
	}
}

func (u user) requireStillRunning(members []sim.Process) {
	now := u.membersIn("z")
	for _, was := range members {
		require.True(u.t, slices.ContainsFunc(now, func(p sim.Process) bool { return p.PID == was.PID }), "%s was restarted", was.Name)
	}
}

func TestNoCallFailsAtEitherSurvivorOfFive(t *testing.T) {
	t.Parallel()
	u := up(t, shopOfFive)
	survivors := u.membersIn("z1", "z2")
	stop := u.keepUsing([]*grpc.ClientConn{u.connectionTo(survivors[0]), u.connectionTo(survivors[1])})
	u.loseTheZone()
	stop()
	u.requireStillRunning(survivors)
}

func TestNoCallFailsInAZoneThatWasWronglyGivenUp(t *testing.T) {
	t.Parallel()
	u := up(t, shopOfFive)
	members := u.membersIn("z")
	var conns []*grpc.ClientConn
	for _, m := range members {
		conn, err := u.etcd().Dial(m.ClientURL)
		require.NoError(t, err)
		defer conn.Close()
		conns = append(conns, conn)
	}
	stop := u.keepUsing(conns)
	u.run("sim", "pause", "z0")
	outside := slices.IndexFunc(members, func(p sim.Process) bool { return strings.HasPrefix(p.Machine, "z1") })
	reply, err := pb.NewKVClient(conns[outside]).Put(t.Context(), &pb.PutRequest{Key: []byte("meanwhile")})
	u.run("sim", "resume", "z0")
	t.Log("the zone returned at", time.Now().Format(time.StampMilli))
	require.NoError(t, err)
	require.EqualValues(t, 2, fleet.Term(reply.Header.RaftTerm).Generation())
	u.eventually(func(t *assert.CollectT) {
		require.Equal(t, message.Healthy, report[access.Explanation](t, u, "explain", "shop").Summary.State)
	})
	stop()
	u.requireStillRunning(members)
}
