package member

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"requorum/internal/lab/known"
	"requorum/internal/node/etcddir"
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
	require.NoError(t, isHeld(t, first))

	p.kill()
	p.run()
	require.NoError(t, isHeld(t, first))
}

// cramped is set in the environment of a member whose volume has no room to spare.
const cramped = "TEST_CRAMPED"

func init() {
	if os.Getenv(cramped) != "" {
		freeBytes = func(string) int64 { return 0 }
	}
}

// spareLogFiles counts those beyond what a member always keeps.
func (p *process) spareLogFiles() int {
	names, _ := filepath.Glob(datadir.ToWALDir(p.dataDir()) + "/*.wal") // the pattern is sound
	return len(names) - int(KeptLogFiles(0))
}

// burst returns once a boot would need none of the spare files.
func (p *process) burst() {
	serve(time.Hour, p)
	client := p.client()
	for range (int(KeptLogFiles(0))*etcddir.SegmentBytes + maxReplayBytes) >> 20 {
		p.c.put(client, "k", strings.Repeat("v", 1<<20))
	}
	indexOf := func(pattern string, fromEnd int) string { // in hex of one width
		names, _ := filepath.Glob(pattern)
		if len(names) == 0 {
			return ""
		}
		_, index, _ := strings.Cut(filepath.Base(names[max(len(names)-fromEnd, 0)]), "-")
		return index[:16]
	}
	require.Eventually(p.c.t, func() bool {
		return indexOf(datadir.ToSnapDir(p.dataDir())+"/*.snap", 1) > indexOf(datadir.ToWALDir(p.dataDir())+"/*.wal", int(KeptLogFiles(0)))
	}, soon, 50*time.Millisecond, "no mark yet")
	p.c.put(client, "applied", "after the mark")
}

// restartedAfterABurst returns a lone voter that was killed with log held back, and started with no room to spare.
func restartedAfterABurst(t *testing.T) *process {
	p := newCluster(t).form(1)[0]
	p.burst()
	require.Positive(t, p.spareLogFiles())
	p.kill()
	cmd := p.command()
	cmd.Env = append(cmd.Env, cramped+"=1")
	return p.launch(cmd)
}

func TestAVolumeThatIsShortOfRoomDropsItsOldLogAtOnce(t *testing.T) {
	t.Parallel()
	p := restartedAfterABurst(t)
	p.state()
	shrunk := func() bool { return p.spareLogFiles() == 0 }
	require.Eventually(t, shrunk, purgeEvery*2/3, 50*time.Millisecond, "the log that it found")
	p.burst()
	require.Eventually(t, shrunk, purgeEvery*2/3, 50*time.Millisecond, "the log that it wrote")

	p.kill()
	serve(time.Hour, p.run())
	reply, err := p.client().Get(p.c.context(), "k")
	require.NoError(t, err)
	require.Len(t, reply.Kvs[0].Value, 1<<20)
}

// isHeld tries the lock that is all that etcd's purge asks for.
func isHeld(t *testing.T, path string) error {
	f, err := fileutil.TryLockFile(path, os.O_WRONLY, fileutil.PrivateFileMode)
	if errors.Is(err, fileutil.ErrLocked) {
		return nil
	}
	require.NoError(t, err)
	require.NoError(t, f.Close())
	return errors.New("the file may be purged")
}

// holdFiles makes a log of sparse files, and holds it as a member does that starts on it.
func holdFiles(t *testing.T, began time.Time, sizes ...int64) (h *heldMarks, paths []string) {
	h, dir := new(heldMarks), t.TempDir()
	for i, size := range sizes {
		path := filepath.Join(dir, fmt.Sprintf("%016x-%016x.wal", i, i))
		require.NoError(t, errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, size)))
		paths = append(paths, path)
	}
	require.NoError(t, h.holdEarlier(dir, logMoment{began, 0}))
	t.Cleanup(func() { require.NoError(t, h.releaseDue(logMoment{began.Add(holdFor), 0}, ample)) })
	return h, paths
}

const ample = 1 << 40

func TestAnEarlierLogIsReleasedOldestFirst(t *testing.T) {
	began := time.Now()
	h, paths := holdFiles(t, began, 100, 100, 100)
	for released, now := range []logMoment{{began.Add(holdFor - 1), 0}, {began, maxHeldBytes - 200}, {began, maxHeldBytes - 100}, {began.Add(holdFor), 0}} {
		require.NoError(t, h.releaseDue(now, ample))
		for i, path := range paths {
			require.Equal(t, i >= released, isHeld(t, path) == nil, "file %d, with %d released", i, released)
		}
	}
}

// Nothing has been archived, and the volume has room.
func TestALogThatIsFarAheadOfTheStoreIsHeld(t *testing.T) {
	began := time.Now()
	h, paths := holdFiles(t, began, 100)
	require.NoError(t, h.releaseDue(logMoment{began.Add(time.Second), 2 << 30}, ample))
	known.Bug{Name: "a-load-outruns-the-store", Symptom: "may be purged"}.Always(t, isHeld(t, paths[0]))
}

func TestTheLogIsHeldBackWithinBounds(t *testing.T) {
	began := time.Now()
	for name, c := range map[string]struct {
		after          time.Duration
		written, spare int64
		due            int
	}{
		"young and small":      {holdFor - 1, maxHeldBytes - 1, ample, 0},
		"old":                  {holdFor, 100, ample, 1},
		"both old":             {2 * holdFor, 100, ample, 2},
		"large":                {time.Second, maxHeldBytes, ample, 1},
		"half of what is free": {time.Second, 100, 200, 1},
		"no room":              {time.Second, 100, -1, 2},
	} {
		var h heldMarks
		released := []int{}
		for i, at := range []logMoment{{began, 0}, {began.Add(time.Second), 100}} {
			h.add(func() error { released = append(released, i); return nil }, at)
		}
		for range 2 {
			require.NoError(t, h.releaseDue(logMoment{began.Add(c.after), c.written}, c.spare))
			require.Equal(t, []int{0, 1}[:c.due], released, name)
		}
	}
}
