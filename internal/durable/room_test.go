package durable

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"requorum/internal/core/diskshare"
)

func TestACopyStopsBeforeItFillsTheDisk(t *testing.T) {
	const size, free = 100 << 20, 6 << 20
	t.Cleanup(func() { fstatfs = unix.Fstatfs })
	fstatfs = func(fd int, fs *unix.Statfs_t) error {
		var file unix.Stat_t
		err := unix.Fstat(fd, &file)
		fs.Frsize, fs.Blocks, fs.Bavail = 1, size, uint64(free-file.Size)
		return err
	}
	f, err := os.Create(filepath.Join(t.TempDir(), "copy"))
	require.NoError(t, err)
	defer f.Close()
	written, err := io.CopyN(NewTrickle(f, diskshare.Awaited), bytes.NewReader(make([]byte, free)), free)
	require.ErrorIs(t, err, ErrNoRoom)
	require.InDelta(t, free*2/3, written, trickleBytes)
}
