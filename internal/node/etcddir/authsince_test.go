package etcddir

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
)

func TestARewriteThatAppliesAnEnablingOfAuthNotesIt(t *testing.T) {
	t.Parallel()
	a := alone(t, "a")
	_, err := a.client.UserAdd(t.Context(), "root", "secret")
	require.NoError(t, err)
	_, err = a.client.UserGrantRole(t.Context(), "root", "root")
	require.NoError(t, err)
	revision := a.etcd.Server.AuthStore().Revision()
	a.stop()
	a.appendTail(asEntry(&pb.InternalRaftRequest{AuthEnable: &pb.AuthEnableRequest{}}))
	target := a.target(fleet.AsSource, 2, 2, a.read().Log)
	target.Origin.MinRevision = 1000
	a.become(target).start()
	require.Equal(t, revision, etcddb.AuthSince(a.etcd.Server.Backend()))
}
