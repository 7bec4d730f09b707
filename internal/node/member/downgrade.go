package member

import (
	"context"
	"log/slog"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"requorum/internal/node/pace"
)

// cancelDowngrade ends one that came with an imported database. It would hold the cluster at an
// older version for good, since no member ever runs that version and no tenant may cancel it.
func (m *member) cancelDowngrade(ctx context.Context) {
	for pace.NextChore(ctx) {
		if !m.node.leads() || !m.node.DowngradeInfo().Enabled {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, changeTimeout)
		if etcdserver.NewServerVersionAdapter(m.node.EtcdServer).DowngradeCancel(ctx) == nil {
			slog.Info("cancelled the downgrade that the database came with")
		}
		cancel()
	}
}
