package acceptance

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/access"
)

// zonalShop can come back only from its survivor and a mirror.
const zonalShop = shopFleet + "world: {preset: reference, volumes: zonal}\n"

// loseTheZone returns when shop is whole again, and requires that its survivor was never restarted.
func (u user) loseTheZone() {
	u.run("sim", "kill", "z0")
	u.await(message.Healthy, 2)
	certificates := report[access.Explanation](u.t, u, "explain", "shop").Certificates
	require.Len(u.t, certificates, 2)
	require.Equal(u.t, fleet.HotOnMirrors, certificates[1].Path())
}

func TestStreamsOnTheSurvivorOutliveAHotRecovery(t *testing.T) {
	t.Parallel()
	u := up(t, zonalShop)
	processes := report[[]sim.Process](t, u, "sim", "ps")
	i := slices.IndexFunc(processes, func(p sim.Process) bool { return p.Role == "member" && strings.HasPrefix(p.Machine, "z1") })
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	status, err := u.etcd().Status(ctx, processes[i].ClientURL)
	require.NoError(t, err)

	// etcd's own client would hide a stream's end, by opening another.
	var conn *grpc.ClientConn
	var watch pb.Watch_WatchClient
	for reached := uint64(0); reached != status.Header.MemberId; {
		conn = u.etcd().ActiveConnection()
		watch, err = pb.NewWatchClient(conn).Watch(ctx, grpc.WaitForReady(true))
		require.NoError(t, err)
		require.NoError(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}}))
		created, err := watch.Recv()
		require.NoError(t, err)
		reached = created.Header.MemberId
	}
	lease, err := pb.NewLeaseClient(conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 600})
	require.NoError(t, err)
	renewals, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx)
	require.NoError(t, err)
	bothWork := func() {
		revision := u.put(u.etcd(), "key")
		for seen := int64(0); seen < revision; {
			reply, err := watch.Recv()
			require.NoError(t, err)
			require.False(t, reply.Canceled, reply.CancelReason)
			seen = reply.Header.Revision
		}
		require.NoError(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: lease.ID}))
		renewed, err := renewals.Recv()
		require.NoError(t, err)
		require.Positive(t, renewed.TTL)
	}
	bothWork()
	u.loseTheZone()
	bothWork()
}
