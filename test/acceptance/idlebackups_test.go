package acceptance

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestTheSnapshotsOfAnIdleClusterAreOneEra(t *testing.T) {
	t.Parallel()
	type restorable struct {
		NewestRevision int64
		Eras           []fleet.Era
	}
	u := up(t, "clusters: [{name: shop}]")
	put, err := u.etcd().Put(t.Context(), "only", "write")
	require.NoError(t, err)
	u.eventually(func(t *assert.CollectT) {
		require.Equal(t, put.Header.Revision, report[restorable](t, u, "backups", "shop").NewestRevision)
	})
	for range 2 {
		u.run("verify") // which commits an entry of its own
		u.run("backup", "shop")
	}
	u.eventually(func(t *assert.CollectT) { require.Len(t, report[restorable](t, u, "backups", "shop").Eras, 1) })
}
