package ledger

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"requorum/internal/lab/bubble"
)

func TestARescueByRootLeavesEachDirectoryToItsOwner(t *testing.T) {
	bubble.Parallel(t, testARescueByRootLeavesEachDirectoryToItsOwner)
}

func testARescueByRootLeavesEachDirectoryToItsOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	b := running(t, 3)
	b.stop(0, 1, 2)
	each := func(do func(path string, owner int)) {
		for i, dir := range b.dirs(0, 1) {
			require.NoError(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error { do(path, 1000+i); return err }))
		}
	}
	each(func(path string, owner int) {
		if err := os.Lchown(path, owner, owner); err != nil {
			t.Skip("this root has no other users: ", err)
		}
	})
	_, err := Rescue(b.dirs(0, 1), "")
	require.NoError(t, err)
	each(func(path string, owner int) {
		var stat unix.Stat_t
		require.NoError(t, unix.Lstat(path, &stat))
		require.EqualValues(t, owner, stat.Uid, path)
	})
}
