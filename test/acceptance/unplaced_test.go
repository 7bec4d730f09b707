package acceptance

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
	"requorum/internal/wire/access"
)

func TestMembersWhosePlacementsAreLostStartAgain(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 27000)
	h.create()
	h.put(h.members(), "kept")
	h.turnOff()
	for _, dir := range h.machines {
		placements, _ := filepath.Glob(filepath.Join(dir, "placements", "*.json"))
		require.Len(t, placements, 1)
		require.NoError(t, os.Remove(placements[0]))
	}
	h.turnOn(h.machines...)
	h.eventually(func(t *assert.CollectT) {
		for _, dir := range h.machines {
			placements, _ := filepath.Glob(filepath.Join(dir, "placements", "*.json"))
			require.NotEmpty(t, placements)
		}
		require.Equal(t, message.Healthy, report[access.Explanation](t, h.user, "explain", "shop").Summary.State)
	})
	etcd := h.members()
	h.eventually(func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(h.t.Context(), 5*time.Second)
		defer cancel()
		got, err := etcd.Get(ctx, "kept")
		require.NoError(t, err)
		require.Len(t, got.Kvs, 1)
	})
}
