package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/known"
)

// unmounted returns a store that lists a revoked admin, and whose directory has since gone.
func unmounted(t *testing.T) (_ *Store, dir string) {
	dir = filepath.Join(t.TempDir(), "store")
	require.NoError(t, os.Mkdir(dir, 0o700))
	s, err := Open(t.Context(), dir)
	require.NoError(t, err)
	require.NoError(t, s.Mark(t.Context()))
	require.NoError(t, s.NoteRevokedAdmins(t.Context(), "ours", []string{"eve"}))
	require.NoError(t, os.RemoveAll(dir))
	return s, dir
}

func TestAMissingDirectoryDoesNotSayThatNobodyIsRevoked(t *testing.T) {
	s, _ := unmounted(t)
	_, err := s.HasRevokedAdmin(t.Context(), "ours", "eve")
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestAnEmptyMountPointDoesNotSayThatNobodyIsRevoked(t *testing.T) {
	s, dir := unmounted(t)
	require.NoError(t, os.Mkdir(dir, 0o700))
	var result error
	if revoked, err := s.HasRevokedAdmin(t.Context(), "ours", "eve"); !revoked && err == nil {
		result = errors.New("it passed for an empty store")
	}
	known.Bug{Name: "a mount point that fstab does not name passes for an empty store", Symptom: "passed for an empty store"}.Always(t, result)
}
