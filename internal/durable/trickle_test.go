package durable

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/diskshare"
)

func TestATrickleWritesEveryByteAndLeavesLittleWaiting(t *testing.T) {
	want := make([]byte, 9*trickleBytes+17)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want) // it never fails
	f, err := os.Create(filepath.Join(t.TempDir(), "copy"))
	require.NoError(t, err)
	trickle := NewTrickle(f, diskshare.Awaited)
	for rest, size := want, 1; len(rest) > 0; size *= 3 {
		n, err := trickle.Write(rest[:min(size, len(rest))])
		require.NoError(t, err)
		require.Less(t, trickle.written-trickle.done, int64(2*trickleBytes))
		rest = rest[n:]
	}
	require.NoError(t, f.Close())
	got, err := os.ReadFile(f.Name())
	require.NoError(t, err)
	require.Equal(t, want, got)

	_, err = io.Copy(trickle, bytes.NewReader(want))
	require.Error(t, err)
	require.ErrorContains(t, trickle.Reached(2*int64(len(want))), f.Name())
}
