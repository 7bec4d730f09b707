package etcdhooks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.uber.org/zap"
)

// never is the address of a server that no peer calls.
var never = types.MustNewURLs([]string{"http://127.0.0.1:1"})

// configOfOne is for a new cluster whose only member is named "one".
func configOfOne(t testing.TB) config.ServerConfig {
	d := embed.NewConfig()
	return config.ServerConfig{
		Name: "one", DataDir: t.TempDir(), PeerURLs: never, ClientURLs: never, NewCluster: true,
		InitialPeerURLsMap: types.URLsMap{"one": never}, Logger: zap.NewNop(), UnsafeNoFsync: true,
		TickMs: d.TickMs, ElectionTicks: d.ElectionTicks(), MaxTxnOps: d.MaxTxnOps, MaxRequestBytes: d.MaxRequestBytes,
		AuthToken: d.AuthToken, BcryptCost: 4, WarningApplyDuration: time.Hour, WarningUnaryRequestDuration: time.Hour,
		ServerFeatureGate: d.ServerFeatureGate, MaxLearners: 1,
	}
}

// serve runs a cluster of one until the test ends. hook is called before it starts.
func serve(t testing.TB, hook func(*etcdserver.EtcdServer)) *etcdserver.EtcdServer {
	t.Helper()
	s, err := NewServer(configOfOne(t))
	require.NoError(t, err)
	hook(s)
	Start(s)
	t.Cleanup(s.HardStop)
	<-s.ReadyNotify()
	return s
}
