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

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
	"requorum/internal/node/volume"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/api"
)

func TestABulkLoadsLogIsHeldForTheArchive(t *testing.T) {
	slow.Test(t)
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
	// With no word of an archive it would hold its log only for holdFor, which a burst on starved cores outlasts.
	eventually(p.c.t, func() error {
		return errOf(api.NoteArchived.Call(p.c.context(), p.c.agent, p.Address.Control, api.ArchivedRequest{Identity: p.Identity}))
	})
	client := p.client()
	for range (int(KeptLogFiles(0))*walfile.SegmentBytes + maxReplayBytes) >> 20 {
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
	slow.Test(t)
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

// holdFiles makes a log of files of 100 bytes and 10 entries, and holds it as a member does that starts on it.
func holdFiles(t *testing.T, began time.Time, count int) (h *heldMarks, paths []string) {
	h, dir := new(heldMarks), t.TempDir()
	require.NoError(t, os.MkdirAll(datadir.ToWALDir(dir), 0o700))
	for i := range count {
		path := filepath.Join(datadir.ToWALDir(dir), fmt.Sprintf("%016x-%016x.wal", i, 10*i))
		require.NoError(t, os.WriteFile(path, make([]byte, 100), 0o600))
		paths = append(paths, path)
	}
	require.NoError(t, h.holdEarlier(dir, logMoment{began, 0}))
	t.Cleanup(func() { require.NoError(t, h.releaseDue(logMoment{began, 0}, 0)) })
	return h, paths
}

const ample = 1 << 40

func TestAnEarlierLogIsReleasedOldestFirst(t *testing.T) {
	now := logMoment{time.Now(), 0}
	h, paths := holdFiles(t, now.at, 3)
	for released, c := range []struct {
		archived fleet.Index
		spare    int64
	}{{9, ample}, {10, ample}, {10, 200}, {10, 0}} {
		h.hear(&c.archived)
		require.NoError(t, h.releaseDue(now, c.spare))
		for i, path := range paths {
			require.Equal(t, i >= released, isHeld(t, path) == nil, "file %d, with %d released", i, released)
		}
	}
}

// Nothing has been archived, and the volume has room.
func TestALogThatIsFarAheadOfTheStoreIsHeld(t *testing.T) {
	began := time.Now()
	h, paths := holdFiles(t, began, 1)
	require.NoError(t, h.releaseDue(logMoment{began.Add(time.Second), 2 << 30}, ample))
	require.NoError(t, isHeld(t, paths[0]))
}

func TestTheLogIsHeldBackWithinBounds(t *testing.T) {
	began := time.Now()
	for name, c := range map[string]struct {
		archived       *fleet.Index
		after          time.Duration
		written, spare int64
		due            int
	}{
		"young, with no word of an archive": {nil, holdFor - 1, 100, ample, 0},
		"old, with none":                    {nil, holdFor, 100, ample, 1},
		"the store has long been down":      {new(fleet.Index(0)), time.Hour, 100 << 30, ample, 0},
		"one is archived":                   {new(fleet.Index(19)), time.Second, 100, ample, 1},
		"both are":                          {new(fleet.Index(20)), time.Second, 100, ample, 2},
		"half of what is free":              {new(fleet.Index(0)), time.Second, 100, 200, 1},
		"no room":                           {new(fleet.Index(0)), time.Second, 100, -1, 2},
	} {
		var h heldMarks
		released := []int{}
		for i, at := range []logMoment{{began, 0}, {began.Add(time.Second), 100}} {
			h.add(heldMark{func() error { released = append(released, i); return nil }, fleet.Index(10 + 10*i), at})
		}
		h.hear(c.archived)
		for range 2 {
			require.NoError(t, h.releaseDue(logMoment{began.Add(c.after), c.written}, c.spare))
			require.Equal(t, []int{0, 1}[:c.due], released, name)
		}
	}
}

func TestAFollowerLetsGoOfTheLogThatItsLeadersAgentHasArchived(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	follower := members[1]
	files, err := walfile.LogFiles(follower.dataDir())
	require.NoError(t, err)
	follower.burst()
	require.NoError(t, isHeld(t, files[0].Path))
	through := follower.state().Applied
	require.Eventually(t, func() bool {
		for _, p := range members { // the burst may have cost an election, and an agent tells whoever leads
			if s, err := p.look(0); err == nil && s.Leader == p.Identity.Member {
				_, _ = api.NoteArchived.Call(c.context(), c.agent, p.Address.Control, api.ArchivedRequest{Identity: p.Identity, Through: through}) // or at the next try
			}
		}
		return follower.spareLogFiles() == 0
	}, holdFor*2/3, 200*time.Millisecond)
}
