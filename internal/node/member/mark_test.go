package member

import (
	"context"
	"reflect"
	"testing"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.uber.org/zap"

	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/keptlog"
)

// etcd's applier reads and clears its flag with no lock. This server is never started, and so has no applier.
func TestAChoreLeavesForcingASnapshotToTheApplier(t *testing.T) {
	d, urls := embed.NewConfig(), types.MustNewURLs([]string{newAddress().PeerURL()})
	server, err := etcdserver.NewServer(config.ServerConfig{
		Name: "one", DataDir: t.TempDir(), PeerURLs: urls, NewCluster: true, InitialPeerURLsMap: types.URLsMap{"one": urls},
		Logger: zap.NewNop(), TickMs: d.TickMs, ElectionTicks: d.ElectionTicks(), AuthToken: d.AuthToken, ServerFeatureGate: d.ServerFeatureGate,
	})
	require.NoError(t, err)
	defer server.Cleanup()
	defer (*etcdhooks.RaftNode(server)).Stop()
	m := &member{node: &node{EtcdServer: server}}
	m.log.Store(&mirroredLog{memory: memoryLog{keptlog.New(etcdhooks.MemoryLog(server), "", 0)}})

	oneChore, end := context.WithCancel(t.Context())
	defer func(etcds func() *dto.Metric) { logBytes = etcds }(logBytes)
	logBytes = func() *dto.Metric {
		end()
		return &dto.Metric{Gauge: &dto.Gauge{Value: new(2.0 * maxReplayBytes)}}
	}
	m.boundReplay(oneChore)
	require.False(t, reflect.ValueOf(server).Elem().FieldByName("forceDiskSnapshot").Bool(), "the chore set the applier's flag")
	require.True(t, m.node.markDue.Load())
}
