package member

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddir"
)

// loopDisk is an ext4 file system with a journal, on a device of its own.
type loopDisk struct {
	t          *testing.T
	image, dir string
}

func newLoopDisk(t *testing.T, dir string) loopDisk {
	memory, err := os.MkdirTemp("/dev/shm", "requorum-disk-")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(memory) }) // it has only the image
	d := loopDisk{t, filepath.Join(memory, "disk"), dir}
	require.NoError(t, os.Mkdir(dir, 0o700))
	if out, err := exec.Command("sh", "-c", `mkfs.ext4 -q -b 4096 "$0" 512M && mount -o loop,noinit_itable "$0" "$1"`, d.image, dir).CombinedOutput(); err != nil {
		t.Skipf("it needs root and a loop device: %s", out)
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) }) // a failed test may have left it unmounted
	return d
}

// cutPower drops all that has not been synced, and then mounts the disk again.
func (d loopDisk) cutPower(on *process) {
	const shutDown, withNoFlush = 0x8004587D, 2
	root, err := os.Open(d.dir)
	require.NoError(d.t, err)
	require.NoError(d.t, unix.IoctlSetPointerInt(int(root.Fd()), shutDown, withNoFlush))
	require.NoError(d.t, root.Close())
	on.kill()
	eventually(d.t, func() error { return unix.Unmount(d.dir, 0) })
	// It mounts a copy, since another mount namespace may have inherited the old mount, and would keep that shut down.
	out, err := exec.Command("sh", "-c", `cp --sparse=always "$0" "$0.copy" && mv "$0.copy" "$0" && mount -o loop,noinit_itable "$0" "$1"`, d.image, d.dir).CombinedOutput()
	require.NoError(d.t, err, "%s", out)
}

// flushes counts the times that the device has been told to empty its cache. A commit of the journal does that twice.
func (d loopDisk) flushes() int {
	var stat unix.Stat_t
	require.NoError(d.t, unix.Stat(d.dir, &stat))
	text, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	require.NoError(d.t, err)
	count, err := strconv.Atoi(strings.Fields(string(text))[15])
	require.NoError(d.t, err)
	return count
}

func aloneOnALoopDisk(t *testing.T) (*cluster, *process, loopDisk) {
	c := newCluster(t)
	p := c.place(1)
	disk := newLoopDisk(t, p.Volume)
	p.rewrite(fleet.AsSource, fleet.Origin{})
	root, err := os.Open(p.Volume)
	require.NoError(t, err)
	require.NoError(t, unix.Syncfs(int(root.Fd())))
	require.NoError(t, root.Close())
	serve(time.Hour, p.run())
	return c, p, disk
}

func TestASmallWriteDoesNotCommitTheFileSystemsJournal(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, p, disk := aloneOnALoopDisk(t)
	client, value := p.client(), strings.Repeat("v", 2000)
	const warmUp, puts = 30, 300
	var before int
	for i := range warmUp + puts {
		if i == warmUp {
			before = disk.flushes()
		}
		c.put(client, fmt.Sprint(i), value)
	}
	require.Less(t, float64(disk.flushes()-before)/puts, 1.25)
}

// The log has zeros ahead of its end.
func TestAPowerCutAmidSmallWritesLosesNone(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, p, disk := aloneOnALoopDisk(t)
	acknowledged := 0
	for range 5 {
		client, enough, ended := p.client(), make(chan struct{}), make(chan struct{})
		go func() {
			defer close(ended)
			for goal := acknowledged + 50 + rand.IntN(300); ; acknowledged++ {
				if acknowledged == goal {
					close(enough)
				}
				if _, err := client.Put(c.context(), fmt.Sprintf("key/%06d", acknowledged), strings.Repeat("v", rand.IntN(12_000))); err != nil {
					return
				}
			}
		}()
		select {
		case <-enough:
		case <-ended:
			t.Fatal("a put failed")
		}
		disk.cutPower(p)
		_ = client.Close() // which ends its put
		<-ended
		_, err := etcddir.Read(p.dataDir())
		require.NoError(t, err, "its agent would call it damaged")
		serve(time.Hour, p.run())
		found, err := p.client().Get(c.context(), "key/", clientv3.WithRange(fmt.Sprintf("key/%06d", acknowledged)), clientv3.WithCountOnly())
		require.NoError(t, err)
		require.EqualValues(t, acknowledged, found.Count)
	}
}
