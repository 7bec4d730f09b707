package acceptance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestTheSnapshotsOfAnIdleClusterAreOneEra(t *testing.T) {
	t.Parallel()
	u := up(t, "backups: {every: 2s}\nclusters: [{name: shop}]")
	_, err := u.etcd().Put(t.Context(), "only", "write")
	require.NoError(t, err)
	idle := time.Now().Add(15 * time.Second) // the write is archived well before that
	u.eventually(func(t *assert.CollectT) {
		if !assert.True(t, time.Now().After(idle)) { // an earlier listing would archive the idle entries
			return
		}
		eras := report[struct{ Eras []fleet.Era }](t, u, "backups", "shop").Eras
		require.Len(t, eras, 1)
		require.True(t, eras[0].To.Time.After(idle))
	})
}
