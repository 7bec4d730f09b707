package backup

import (
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func failingContent() io.Reader {
	return io.MultiReader(strings.NewReader("half"), iotest.ErrReader(errors.New("no space left on device")))
}

func TestAFailedUploadFreesTheRoomOfEarlierOnes(t *testing.T) {
	s, c := open(t, t.TempDir()), Cluster{"big", "u"}
	sound := putAt(t, s, c, 1, 1, []byte("whole"))
	cutShort := strings.Replace(sound.Key, "-5.db", "-9.db", 1)
	dead, live := c.prefix()+".of-a-killed-agent", c.prefix()+".being-written"
	for _, key := range []string{cutShort, dead, live} {
		require.NoError(t, os.WriteFile(filepath.Join(s.dir, key), []byte("half"), 0o600))
	}
	require.NoError(t, os.Chtimes(filepath.Join(s.dir, dead), time.Time{}, time.Now().Add(-2*idleUpload)))

	_, err := s.put(t.Context(), c, record{Backup: fleet.Backup{Bytes: 9}}, failingContent())
	require.Error(t, err)
	left, err := s.list(t.Context(), c)
	require.NoError(t, err)
	require.Equal(t, []string{live, sound.Key, sound.Key + recordSuffix}, slices.Sorted(maps.Keys(left)))
}

func TestAFailedWriteKeepsTheObjectThatItWouldReplace(t *testing.T) {
	s := open(t, t.TempDir())
	require.NoError(t, s.write(t.Context(), "a/u.record", []byte("whole")))
	require.Error(t, s.upload(t.Context(), "a/u.record", failingContent(), 9))
	text, err := s.bucket.ReadAll(t.Context(), "a/u.record")
	require.NoError(t, err)
	require.Equal(t, "whole", string(text))
}

func TestAStoreUnderAMountThatIsGoneOpensAndWorksOnceItIsBack(t *testing.T) {
	top, c := t.TempDir(), Cluster{"shop", "u"}
	b := putAt(t, open(t, filepath.Join(top, "export", "store")), c, 1, 1, nil)
	require.NoError(t, os.Symlink(filepath.Join(top, "server"), filepath.Join(top, "mount")))
	s := openUnmarked(t, filepath.Join(top, "mount", "store"))
	_, err := s.List(t.Context(), c)
	require.ErrorContains(t, err, "may not be mounted")
	require.NoError(t, os.Rename(filepath.Join(top, "export"), filepath.Join(top, "server")))
	require.Equal(t, []fleet.Backup{b}, listed(t, s, c))
}

func TestARelativeStoreIsMadeAbsoluteForOtherProcesses(t *testing.T) {
	for location, want := range map[string]string{
		"store": "/fleet/store", "file://./store?key=/k": "file:///fleet/store?key=/k",
		"/srv/a%": "/srv/a%", "file:///srv": "file:///srv", "s3://bucket/path": "s3://bucket/path", "": "",
	} {
		require.Equal(t, want, Absolute(location, "/fleet"))
	}
}

func TestNothingIsWrittenWhereAStoreWas(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "store")
	s := open(t, dir)
	require.NoError(t, os.Rename(dir, dir+".away"))
	require.ErrorIs(t, s.write(t.Context(), "a/u/record", nil), ErrUnmarked)
	require.NoDirExists(t, dir)

	require.NoError(t, os.Mkdir(dir, 0o700)) // a bare mount point
	require.ErrorIs(t, s.write(t.Context(), "a/u/record", nil), ErrUnmarked)
	require.NoDirExists(t, filepath.Join(dir, "a"))
}

func TestWhatRootWritesBelongsToTheFleetsUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can write as another user than the store's")
	}
	const nobody = 65534
	s := open(t, t.TempDir())
	require.NoError(t, s.MarkComplete(t.Context(), "fleet"))
	require.NoError(t, os.Chown(filepath.Join(s.dir, "~operators"), nobody, nobody))
	for key := putAt(t, s, Cluster{"shop", Imported}, 1, 1, nil).Key; key != "."; key = filepath.Dir(key) {
		info, err := os.Stat(filepath.Join(s.dir, key))
		require.NoError(t, err)
		require.EqualValues(t, nobody, info.Sys().(*syscall.Stat_t).Uid, key)
	}
}
