package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
	"requorum/internal/wire/access"
)

func TestADeletionStoresTheWritesThatFollowItsLastBackup(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, fmt.Sprintf("backups: {url: 'file://%s', every: 720h}\nclusters: [{name: shop}, {name: spare}]\n", store))
	shop, spare, mark := u.client("shop"), u.client("spare"), filepath.Join(store, "requorum-store.txt")
	var deleted message.ClusterRef
	for _, name := range []string{"spare", "shop"} {
		u.run("pause", name, "--reason", "so that it serves after its last backup")
		deleted = report[message.ClusterRef](t, u, "delete", name, "--destroy-data")
	}
	require.NoError(t, os.Remove(mark))
	u.put(spare, "late")
	u.put(shop, "late")
	want, _ := u.contents("shop")
	for _, name := range []string{"spare", "shop"} {
		u.run("resume", name)
		u.eventually(func(c *assert.CollectT) {
			require.Contains(c, report[access.Explanation](c, u, "explain", name).Conclusion, "--no-backup")
		})
	}
	left := func(count int) {
		u.eventually(func(c *assert.CollectT) {
			require.Len(c, report[[]message.Summary](c, u, "list"), count)
		})
	}
	u.run("delete", "spare", "--destroy-data", "--no-backup")
	left(1)
	require.NoError(t, os.WriteFile(mark, nil, 0o600))
	left(0)
	u.run("restore", "shop", "--uid", string(deleted.UID), "--latest", "--as", "back")
	got, _ := u.contentsNow("back")
	require.Equal(t, want, got)
}
