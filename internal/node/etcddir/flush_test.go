//go:build external

package etcddir

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/node/walfile"
)

func asRoot(t *testing.T, args ...string) {
	if os.Geteuid() != 0 {
		args = append([]string{"sudo"}, args...)
	}
	out, err := exec.Command(args[0], args[1:]...).CombinedOutput()
	require.NoError(t, err, "%s", out)
}

// A failed sync leaves clean pages in the cache that the disk lacks. Changing the disk beneath a
// mounted file system leaves the same.
func TestAFlushWritesWhatAFailedSyncLeftInTheCache(t *testing.T) {
	n := alone(t, "a")
	n.put("k", 3, 10)
	n.stop()
	want := n.appendTail(putEntry("only-in-the-cache"))

	image, mounted := filepath.Join(t.TempDir(), "image"), t.TempDir()
	out, err := exec.Command("/sbin/mkfs.ext4", "-q", "-E", fmt.Sprintf("root_owner=%d:%d", os.Geteuid(), os.Getegid()), image, "200M").CombinedOutput()
	require.NoError(t, err, "%s", out)
	asRoot(t, "mount", "-o", "loop", image, mounted)
	t.Cleanup(func() { asRoot(t, "umount", mounted) })
	dir := filepath.Join(mounted, "etcd")
	require.NoError(t, os.CopyFS(dir, os.DirFS(n.dir)))
	asRoot(t, "sync", "-f", mounted)

	content, err := os.ReadFile(image)
	require.NoError(t, err)
	disk, err := os.OpenFile(image, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer disk.Close()
	at := bytes.Index(content, []byte("only-in-the-cache"))
	require.Positive(t, at)
	_, err = disk.WriteAt(make([]byte, walfile.SectorBytes), int64(at/walfile.SectorBytes*walfile.SectorBytes))
	require.NoError(t, err)

	require.NoError(t, Flush(dir))
	asRoot(t, "umount", mounted)
	asRoot(t, "mount", "-o", "loop", image, mounted)
	got, err := Read(dir)
	require.NoError(t, err)
	require.Equal(t, want.Log, got.Log)
}
