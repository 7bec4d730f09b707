package budget

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/diskshare"
)

func TestThoseWhoNameOneDirectoryShareOnePage(t *testing.T) {
	dir := t.TempDir()
	agents, err := attach(dir)
	require.NoError(t, err)
	members, err := attach(dir)
	require.NoError(t, err)
	others, err := attach(t.TempDir())
	require.NoError(t, err)
	agents.shares[diskshare.Writes][diskshare.Tenant].Store(7e6)
	require.EqualValues(t, 7e6, members.open(diskshare.Tenant).Share())
	require.Zero(t, others.open(diskshare.Tenant).Share())
}

func TestALinkFromBeforeARebootLeadsToNobodyElsesMemory(t *testing.T) {
	other := t.TempDir()
	theirs, err := attach(other)
	require.NoError(t, err)
	target, err := os.Readlink(filepath.Join(other, linkName))
	require.NoError(t, err)
	id, _, _ := strings.Cut(target, "-")
	for _, stale := range []string{id + "-1", "2147483647-1", "nonsense"} {
		dir := t.TempDir()
		require.NoError(t, os.Symlink(stale, filepath.Join(dir, linkName)))
		own, err := attach(dir)
		require.NoError(t, err)
		require.NotEqual(t, theirs.token, own.token)
		require.Equal(t, own.token, find(filepath.Join(dir, linkName)).token)
	}
}

func TestMoreAccountsThanLinesAreAllCounted(t *testing.T) {
	p, at := newPage(), time.Hour
	p.closed.Store(int64(at))
	for range 2 * lines {
		p.open(diskshare.Tenant).charge(1, at)
	}
	var sum int64
	for i := range p.lines {
		sum += p.lines[i].cost.Load()
	}
	require.EqualValues(t, 2*lines, sum)
}

func TestATurnstileKeepsToTheSmallestShareThatItHasHeardOf(t *testing.T) {
	gate := Turnstile{Own: newPage().open(diskshare.Tenant)}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for range 100 {
		require.NoError(t, gate.Pass(ended, 1<<30), "with no limit nothing waits")
	}
	began := time.Now()
	for range 6 {
		gate.Hear(10e6)
		gate.Hear(900e6)
		gate.Hear(0)
		require.NoError(t, gate.Pass(t.Context(), 500_000))
	}
	require.Greater(t, time.Since(began), 200*time.Millisecond)

	gate.Hear(10e6)
	require.NoError(t, gate.Pass(t.Context(), 5e6))
	before := gate.pacer
	require.Error(t, gate.Pass(ended, 5e6))
	require.Equal(t, before, gate.pacer, "a write that was given up costs nothing")
}
