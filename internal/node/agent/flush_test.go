//go:build external

package agent_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"requorum/internal/node/etcddir"
	"requorum/internal/wire/api"
)

// This needs Linux 6.5, for cachestat.
func TestWhatAKilledMemberOnlyWroteIsSyncedBeforeItRunsAgain(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	c.powerOff()
	c.restartAgent("start: counted")
	permit := c.permit()
	segments, err := filepath.Glob(filepath.Join(c.data(), "member", "wal", "*.wal"))
	require.NoError(t, err)
	var files []*os.File
	for _, path := range []string{segments[len(segments)-1], etcddir.DatabasePath(c.data())} {
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		defer f.Close()
		head := make([]byte, 8)
		_, readErr := f.ReadAt(head, 0)
		_, writeErr := f.WriteAt(head, 0)
		require.NoError(t, errors.Join(readErr, writeErr))
		files = append(files, f)
	}

	_, err = call(c.machine, api.Run, permit)
	require.Error(t, err, "the agent dies just before it would start the member")
	for _, f := range files {
		var pages unix.Cachestat_t
		require.NoError(t, unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{}, &pages, 0))
		require.Zero(t, pages.Dirty+pages.Writeback, f.Name())
	}
}
