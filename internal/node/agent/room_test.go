package agent_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"requorum/internal/node/agent"
	"requorum/internal/node/member"
	"requorum/internal/platform/backup"
)

func (c *tenant) logFiles() []string {
	names, err := filepath.Glob(datadir.ToWALDir(c.data()) + "/*.wal")
	require.NoError(c.t, err)
	return names
}

// crash returns once the member has been restarted, and has every write.
func (c *tenant) crash() {
	pid := c.signal(syscall.SIGKILL)
	c.eventually("it runs again", func() bool { pids := c.pids(); return len(pids) == 1 && pids[0] != pid })
	c.write(1)
	c.verify()
}

func TestAVolumeThatIsFullDropsItsOldLog(t *testing.T) {
	w := newWorld(t)
	c, store := archiving(t, w)
	archived := func() {
		revision := c.state().Revision
		w.eventually("it is archived", func() bool {
			history, err := store.History(t.Context(), backup.Cluster{Name: "shop", UID: c.id.UID}, nil)
			return err == nil && len(history) > 0 && history[0].Reaches().Revision >= revision
		})
	}
	c.write(1)
	archived()
	require.NoError(t, os.Rename(c.BackupURL, c.BackupURL+".away"))
	marks := func() int { names, _ := filepath.Glob(datadir.ToSnapDir(c.data()) + "/*.snap"); return len(names) }
	client, before, value := c.client(), marks(), strings.Repeat("v", 1<<20)
	defer client.Close()
	for marks() == before || len(c.logFiles()) < int(member.KeptLogFiles(0))+2 {
		_, err := client.Put(t.Context(), "bulk", value)
		require.NoError(t, err)
	}
	_, err := client.Delete(t.Context(), "bulk")
	require.NoError(t, err)
	first := c.logFiles()[0]
	full := filepath.Join(c.data(), agent.FullMark)
	require.NoError(t, os.WriteFile(full, nil, 0o600))
	c.crash()
	require.FileExists(t, first, "the archive lacks it")

	require.NoError(t, os.RemoveAll(c.BackupURL))
	require.NoError(t, os.Rename(c.BackupURL+".away", c.BackupURL))
	archived()
	require.NoError(t, os.Remove(full))
	c.crash()
	require.FileExists(t, first, "the volume has room")

	require.NoError(t, os.WriteFile(full, nil, 0o600))
	c.crash()
	require.NoFileExists(t, first)
	require.GreaterOrEqual(t, len(c.logFiles()), int(member.KeptLogFiles(0)))
	archived()
}
