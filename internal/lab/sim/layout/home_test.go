package layout

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// linkedTo returns a site whose backups directory is a link to a store.
func linkedTo(t *testing.T, store string) Site {
	s := Site{Dir: Resolve(t.TempDir()), Layout: &Layout{}}
	require.NoError(t, os.Symlink(store, s.Dir.Path("backups")))
	return s
}

func TestACopyIsRefusedIfItsBackupsAreALinkToTheOriginals(t *testing.T) {
	store := t.TempDir()
	original, twin := linkedTo(t, store), linkedTo(t, store)
	require.NoError(t, original.Settle())
	require.NoError(t, os.CopyFS(twin.Dir.Path("sim"), os.DirFS(original.Dir.Path("sim"))))
	require.ErrorContains(t, twin.Settle(), "one backup store")

	require.NoError(t, os.Remove(store))
	require.ErrorContains(t, twin.Settle(), "one backup store", "it may only be unmounted")

	require.NoError(t, os.Remove(twin.Dir.Path("backups")))
	require.NoError(t, twin.Settle(), "it now has a store of its own")
}

func TestASnapshotOfTheFileSystemIsACopy(t *testing.T) {
	for name, c := range map[string]struct {
		was    func(*home)
		isCopy bool
	}{
		"mounted beside the original": {func(h *home) { h.Dir, h.Device = "/original", h.Device+1 }, true},
		"mounted on another host":     {func(h *home) { h.Hostname += "-other" }, true},
		"renamed":                     {func(h *home) { h.Dir = "/former" }, false},
		"renumbered by a restart":     {func(h *home) { h.Device++ }, false},
	} {
		s := linkedTo(t, t.TempDir())
		was, _, err := s.Dir.homes()
		require.NoError(t, err)
		c.was(&was)
		require.NoError(t, Write(s.Dir.homeFile(), was))
		require.Equal(t, c.isCopy, s.Settle() != nil, name)
	}
}

// The first release recorded no home, so both start. The store then tells them apart.
func TestCopiesOfAFirstReleasesFleetAreTwoInstallations(t *testing.T) {
	store, seen := t.TempDir(), map[string]bool{"": true}
	for range 2 {
		s := linkedTo(t, store)
		s.Hosts = make([]Spot, 1)
		require.NoError(t, s.Settle())
		installation, err := s.Installation()
		require.NoError(t, err)
		require.False(t, seen[installation])
		seen[installation] = true

		require.NoError(t, errors.Join(os.Remove(s.Dir.homeFile()), s.Settle()))
		moved, err := s.Installation()
		require.NoError(t, err)
		require.Equal(t, installation, moved, "a directory that was moved goes on writing")
	}
}

func TestOnlyAStoreInsideAFirstReleasesFleetThatHoldsSomethingIsMarked(t *testing.T) {
	inside, outside := Site{Dir: Resolve(t.TempDir()), Layout: &Layout{}}, linkedTo(t, t.TempDir())
	mark := inside.Dir.Path("backups", "requorum-store.txt")
	require.NoError(t, errors.Join(os.Mkdir(inside.Dir.Path("backups"), 0o700), inside.MarkOwnStore(false)))
	require.NoFileExists(t, mark, "it may not be mounted")

	for _, s := range []Site{inside, outside} {
		require.NoError(t, errors.Join(os.Mkdir(s.Dir.Path("backups", "shop"), 0o700), s.MarkOwnStore(false), s.Settle()))
	}
	require.FileExists(t, mark)
	require.NoFileExists(t, outside.Dir.Path("backups", "requorum-store.txt"), "this may be a copy of the fleet that uses it")

	require.NoError(t, errors.Join(os.Remove(mark), inside.MarkOwnStore(false)))
	require.NoFileExists(t, mark, "it is marked once")
}
