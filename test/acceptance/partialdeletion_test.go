package acceptance

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
	"requorum/internal/wire/access"
)

func TestVolumesThatReturnDuringAConfirmedDeletionKeepTheirWrites(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, siteOn(store)+"mirror: none\nworld: {volumes: local}\nclusters: [{name: shop}]")
	u.writeWithoutStore(store)
	members, inspect := report[access.Explanation](t, u, "explain", "shop").Record.Members, []string{"inspect"}
	for _, process := range u.membersOf("shop") {
		inspect = append(inspect, process.DataDir)
	}
	u.killAtOnce("unreachable", members...)
	require.NoError(t, os.WriteFile(filepath.Join(store, "requorum-store.txt"), nil, 0o600)) // the store is back
	u.eventually(func(t *assert.CollectT) {
		require.NotNil(t, report[access.Explanation](t, u, "explain", "shop").Record.Blocked)
	})

	// The pause keeps the name from being freed before the volumes are back.
	u.run("pause", "shop", "--reason", "a test")
	var out string
	u.eventually(func(t *assert.CollectT) {
		var err error
		out, err = u.try("delete", "shop", "--destroy-data", "--confirm-stopped")
		require.NoError(t, err, out)
	})
	for _, m := range members {
		u.run("sim", "revive", string(m.Machine))
	}
	u.run("resume", "shop")
	u.eventually(func(t *assert.CollectT) { require.Empty(t, report[[]message.Summary](t, u, "list")) })
	for _, dir := range inspect[1:] {
		require.DirExists(t, dir)
	}
	u.run(inspect...)
	require.Contains(t, out, "so they are not destroyed")
}
