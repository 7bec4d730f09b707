package backup

import (
	"crypto/rand"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

// rangesContract is for every kind of store.
func rangesContract(t *testing.T, s *Store) {
	content := []byte(rand.Text())[:20]
	require.NoError(t, s.write(t.Context(), "ranged", content))
	defer func() { require.NoError(t, s.remove(t.Context(), "ranged")) }()
	read := func(key string, size, each int64) ([]byte, error) {
		in := s.readRanges(t.Context(), key, size, each)
		defer in.Close()
		return io.ReadAll(in)
	}
	for _, each := range []int64{1, 3, 5, 20, 50} {
		got, err := read("ranged", 20, each)
		require.NoError(t, err)
		require.Equal(t, content, got)
	}
	longer, err := read("ranged", 15, 5)
	require.NoError(t, err)
	require.Len(t, longer, 16)
	_, err = read("ranged", 22, 3)
	require.Error(t, err, "it is short")
	_, err = read("absent", 20, 3)
	require.Error(t, err)
}
