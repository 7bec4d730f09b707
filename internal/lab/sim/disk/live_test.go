package disk

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFileThatCameAndWentUnseenFailsNoCopy(t *testing.T) {
	tries := 0
	require.NoError(t, untilSteady(t.TempDir(), func() error {
		if tries++; tries == 1 {
			return fs.ErrNotExist
		}
		return nil
	}))
	require.Equal(t, 2, tries)
}

func TestAMissingDirectoryOverwritesNothing(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "kept"), nil, 0o600))
	require.ErrorIs(t, Overwrite(dir, filepath.Join(t.TempDir(), "missing")), fs.ErrNotExist)
	require.FileExists(t, filepath.Join(dir, "kept"))
}

// whileRenaming runs do on a directory whose files are each being renamed once.
func whileRenaming(t *testing.T, files int, do func(dir string)) {
	dir := t.TempDir()
	name := func(i int, suffix string) string { return filepath.Join(dir, fmt.Sprint(i, suffix)) }
	for i := range files {
		require.NoError(t, os.WriteFile(name(i, ".tmp"), nil, 0o600))
	}
	var renamer sync.WaitGroup
	defer renamer.Wait()
	renamer.Go(func() {
		for i := range files {
			_ = os.Rename(name(i, ".tmp"), name(i, ".wal")) // it may have been removed
		}
	})
	do(dir)
}

func TestFilesThatAreBeingRenamedAreEachCopiedOnce(t *testing.T) {
	const files = 50
	for range 20 {
		whileRenaming(t, files, func(from string) {
			to := t.TempDir()
			require.NoError(t, Overwrite(to, from))
			copied, err := os.ReadDir(to)
			require.NoError(t, err)
			require.Len(t, copied, files)
		})
	}
}

func TestFilesThatAreBeingRenamedAreAllRemoved(t *testing.T) {
	for range 20 {
		whileRenaming(t, 50, func(dir string) {
			require.NoError(t, Empty(dir))
			left, err := os.ReadDir(dir)
			require.NoError(t, err)
			require.Empty(t, left)
		})
	}
}
