package acceptance

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestANewFleetMarksAStoreThatComesLate(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	mark := filepath.Join(store, "requorum-store.txt")
	require.NoError(t, os.MkdirAll(filepath.Join(mark, "in the way"), 0o700))
	u := up(t, "backups: {url: 'file://"+store+"', every: 10s}\nclusters: [{name: shop}]")
	time.Sleep(11 * time.Second) // a backup is overdue
	require.DirExists(t, mark)
	require.NoError(t, os.RemoveAll(mark))
	u.eventually(func(c *assert.CollectT) { u.mustRun(c, "backup", "shop") })
}
