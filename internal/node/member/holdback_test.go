package member

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/lab/known"
	"requorum/internal/node/volume"
)

func TestABulkLoadsLogIsHeldForTheArchive(t *testing.T) {
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	client, dir := p.client(), volume.DataDir(p.Volume)
	files := func(pattern string) []string {
		names, err := filepath.Glob(pattern)
		require.NoError(t, err)
		return names
	}
	first, marks := files(datadir.ToWALDir(dir) + "/*.wal")[0], datadir.ToSnapDir(dir)+"/*.snap"
	before := len(files(marks))
	for range maxReplayBytes>>20 + 2 {
		c.put(client, "k", strings.Repeat("v", 1<<20))
	}
	eventually(t, func() error {
		if len(files(marks)) == before {
			return errors.New("no mark yet")
		}
		return nil
	})
	c.put(client, "k", "applied after the mark")
	held := func() error { // this lock is all that etcd's purge asks for
		f, err := fileutil.TryLockFile(first, os.O_WRONLY, fileutil.PrivateFileMode)
		if errors.Is(err, fileutil.ErrLocked) {
			return nil
		}
		require.NoError(t, err)
		require.NoError(t, f.Close())
		return errors.New("the first file may be purged")
	}
	require.NoError(t, held())

	p.kill()
	p.run()
	known.Bug{Name: "a member that restarts holds back none of its earlier log", Symptom: "may be purged"}.Always(t, held())
}

func TestTheLogIsHeldBackWithinBounds(t *testing.T) {
	const ample = 1 << 40
	began, older, newer := time.Now(), &raftpb.Snapshot{}, &raftpb.Snapshot{}
	for name, c := range map[string]struct {
		after          time.Duration
		written, spare int64
		due            *raftpb.Snapshot
	}{
		"young and small":      {holdFor - 1, maxHeldBytes - 1, ample, nil},
		"old":                  {holdFor, 100, ample, older},
		"both old":             {2 * holdFor, 100, ample, newer},
		"large":                {time.Second, maxHeldBytes, ample, older},
		"half of what is free": {time.Second, 100, 200, older},
		"no room":              {time.Second, 100, -1, newer},
	} {
		var h heldMarks
		h.add(older, logMoment{began, 0})
		h.add(newer, logMoment{began.Add(time.Second), 100})
		now := logMoment{began.Add(c.after), c.written}
		require.Same(t, c.due, h.takeDue(now, c.spare), name)
		require.Nil(t, h.takeDue(now, c.spare), name)
	}
}
