package agent_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
	"requorum/internal/node/backup"
)

func TestUploadsGoOnWhileTheStoreCannotBeRead(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	// Each returns the file that is in the way.
	for name, spoil := range map[string]func(t *testing.T, snapshots, segments string) string{
		"its listing fails": func(t *testing.T, _, segments string) string {
			require.NoError(t, os.Symlink("loop", segments+"/loop"))
			return segments + "/loop"
		},
		"it hangs": func(t *testing.T, snapshots, _ string) string {
			require.NoError(t, os.MkdirAll(snapshots, 0o700))
			require.NoError(t, os.WriteFile(snapshots+"/x-0.db", nil, 0o600))
			require.NoError(t, syscall.Mkfifo(snapshots+"/x-0.db.v1.json", 0o600))
			return snapshots + "/x-0.db"
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			c, store := archiving(t, w)
			segments := filepath.Join(c.BackupURL, "~log", "shop", string(c.id.UID))
			uploadThree := func() {
				before, _ := filepath.Glob(segments + "/*.gz")
				w.eventually("three more segments are uploaded", func() bool {
					c.write(1)
					now, _ := filepath.Glob(segments + "/*.gz")
					return len(now) >= len(before)+3
				})
			}
			uploadThree()
			obstacle := spoil(t, filepath.Join(c.BackupURL, "shop", string(c.id.UID)), segments)
			c.ArchiveEvery = 20 * time.Millisecond // so that every round is due to list
			c.restartAgent("")
			uploadThree()
			revision := c.state().Revision
			uploadThree()

			c.killAgent()
			require.NoError(t, os.Remove(obstacle))
			chain, err := store.ChainFrom(t.Context(), backup.Cluster{Name: "shop", UID: c.id.UID}, fleet.Backup{})
			require.NoError(t, err)
			require.GreaterOrEqual(t, chain.Reaches().Revision, revision, "what was uploaded meanwhile has a gap")
		})
	}
}
