package member

import (
	"testing"
	"time"

	"github.com/coreos/go-semver/semver"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/version"
	serverversion "go.etcd.io/etcd/server/v3/etcdserver/version"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

func TestAnImportedDowngradeIsCancelled(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"3.5.0", "3.6.0"} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			p := c.imported(func(be backend.Backend) {
				stored := schema.NewMembershipBackend(zap.NewNop(), be)
				stored.MustSaveDowngradeToBackend(&serverversion.DowngradeInfo{Enabled: true, TargetVersion: target})
				stored.MustSaveClusterVersionToBackend(semver.New(target))
			}).run()
			serve(time.Hour, p)
			client := p.client()
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				s, err := client.Status(c.context(), p.Address.ClientURL())
				require.NoError(t, err)
				require.False(t, s.DowngradeInfo.GetEnabled())
				require.Equal(t, version.Cluster(version.Version), version.Cluster(s.StorageVersion))
			}, 2*soon, 100*time.Millisecond)
		})
	}
}
