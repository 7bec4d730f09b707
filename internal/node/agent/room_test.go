package agent_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"requorum/internal/lab/slow"
	"requorum/internal/node/agent"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/member"
	"requorum/internal/wire/api"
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

// outgrowLog writes until the log has some files more than a member keeps, and a new mark is past all that it had.
func (c *tenant) outgrowLog(files int) {
	marks := func() []string { names, _ := filepath.Glob(datadir.ToSnapDir(c.data()) + "/*.snap"); return names }
	client, before, value := c.client(), marks(), strings.Repeat("v", 1<<20)
	defer client.Close()
	for slices.Equal(marks(), before) || len(c.logFiles()) < int(member.KeptLogFiles(0))+files {
		_, err := client.Put(c.t.Context(), "bulk", value)
		require.NoError(c.t, err)
	}
	_, err := client.Delete(c.t.Context(), "bulk")
	require.NoError(c.t, err)
}

// fillWith makes the volume seem full until a file is gone.
func (c *tenant) fillWith(path string) {
	require.NoError(c.t, os.WriteFile(filepath.Join(c.data(), agent.FullMark), []byte(path), 0o600))
}

func TestAVolumeThatIsFullDropsItsOldLog(t *testing.T) {
	slow.Test(t)
	c, store := archiving(t, newWorld(t))
	c.ArchiveEvery = time.Hour
	c.restartAgent("")
	c.write(1)
	unarchived := func(write func()) { // so many bytes would otherwise be archived at once
		require.NoError(t, os.Rename(c.BackupURL, c.BackupURL+".away"))
		write()
		require.NoError(t, os.Rename(c.BackupURL+".away", c.BackupURL))
	}
	unarchived(func() { c.outgrowLog(2) })
	c.eventually("it is archived", func() bool { _, err := call(c.machine, api.FlushArchive, c.id); return err == nil })
	var first string
	unarchived(func() {
		c.outgrowLog(len(c.logFiles()) + 2)
		first = c.logFiles()[0]
		c.crash()
	})
	require.FileExists(t, first, "the volume has room")

	c.fillWith(first)
	c.crash()
	require.NoFileExists(t, first)

	disk, err := etcddir.Read(c.data())
	require.NoError(t, err)
	segments, err := store.Segments(t.Context(), backup.Cluster{Name: "shop", UID: c.id.UID})
	require.NoError(t, err)
	require.LessOrEqual(t, disk.Log.Base.Index, segments[len(segments)-1].Last.Index, "what the archive has made room enough")

	c.write(1)
	revision := c.state().Revision
	c.eventually("the archive goes on", func() bool { _, err := call(c.machine, api.FlushArchive, c.id); return err == nil })
	history, err := store.History(t.Context(), backup.Cluster{Name: "shop", UID: c.id.UID}, nil)
	require.NoError(t, err)
	require.NotEmpty(t, history)
	require.GreaterOrEqual(t, history[0].Reaches().Revision, revision)
}

func TestAVolumeThatIsFullOfLogThatTheArchiveLacksDropsThatToo(t *testing.T) {
	slow.Test(t)
	c, _ := archiving(t, newWorld(t))
	c.write(1)
	require.NoError(t, os.Rename(c.BackupURL, c.BackupURL+".away"))
	c.outgrowLog(2)
	first := c.logFiles()[0]
	c.crash()
	require.FileExists(t, first, "the volume has room")

	c.fillWith(c.data())
	c.crash()
	require.NoFileExists(t, first)
	require.GreaterOrEqual(t, len(c.logFiles()), int(member.KeptLogFiles(0)))
}
