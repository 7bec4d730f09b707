package layout

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/known"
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

// The first release recorded no home.
func TestACopyOfAFirstReleasesFleetDoesNotShareItsBackupStore(t *testing.T) {
	store := t.TempDir()
	original, twin := linkedTo(t, store), linkedTo(t, store)
	require.NoError(t, original.Settle())
	var result error
	if twin.Settle() == nil {
		result = errors.New("both start on one store")
	}
	known.Bug{Name: "a-copy-of-a-first-releases-fleet", Symptom: "both start"}.Always(t, result)
}

func TestAStoreInsideAFirstReleasesFleetIsMarkedAndOneOutsideIsNot(t *testing.T) {
	inside, outside := Site{Dir: Resolve(t.TempDir()), Layout: &Layout{}}, linkedTo(t, t.TempDir())
	require.NoError(t, os.Mkdir(inside.Dir.Path("backups"), 0o700))
	require.NoError(t, errors.Join(inside.MarkOwnStore(), outside.MarkOwnStore(), inside.Settle()))
	require.FileExists(t, inside.Dir.Path("backups", "requorum-store.txt"))
	require.NoFileExists(t, outside.Dir.Path("backups", "requorum-store.txt"), "it may not be mounted")

	require.NoError(t, os.Remove(inside.Dir.Path("backups", "requorum-store.txt")))
	require.NoError(t, inside.MarkOwnStore())
	require.NoFileExists(t, inside.Dir.Path("backups", "requorum-store.txt"), "it is marked once")
}
