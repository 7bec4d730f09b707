package durable

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/diskshare"
)

func TestPagesOfAnySizeReachTheirPlaces(t *testing.T) {
	want := make([]byte, 5*trickleBytes+4096)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want) // it never fails
	f, err := os.Create(filepath.Join(t.TempDir(), "db"))
	require.NoError(t, err)
	var paid diskshare.Cost
	pages := NewPages(f, func(c diskshare.Cost) { paid += c })
	for end, size := len(want), 4096; end > 0; size *= 3 {
		at := max(end-size, 0)
		n, err := pages.WriteAt(want[at:end], int64(at))
		require.NoError(t, err)
		require.Equal(t, end-at, n)
		require.Less(t, pages.unsent, trickleBytes)
		end = at
	}
	require.EqualValues(t, 5*trickleBytes, paid)
	require.NoError(t, f.Close())
	got, err := os.ReadFile(f.Name())
	require.NoError(t, err)
	require.Equal(t, want, got)
	_, err = pages.WriteAt(want, 0)
	require.ErrorIs(t, err, os.ErrClosed)
}
