package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestEachRebuildKeepsANumberOfItsOwn(t *testing.T) {
	s, err := Open(t.Context(), t.TempDir())
	require.NoError(t, err)
	defer s.Close()
	_, err = s.NumberRebuild(t.Context(), "fleet", "A", 1)
	require.ErrorIs(t, err, ErrUnmarked)
	require.NoError(t, s.Mark(t.Context()))
	for _, step := range []struct {
		id          fleet.ID
		rebuild     string
		least, want fleet.Rebuilds
	}{
		{"fleet", "A", 1, 1}, {"fleet", "B", 1, 2}, {"fleet", "A", 1, 1}, {"fleet", "B", 2, 2},
		{"fleet", "C", 5, 5}, {"fleet", "D", 1, 6}, {"fleet", "A", 2, 7}, {"other", "E", 1, 1},
	} {
		n, err := s.NumberRebuild(t.Context(), step.id, step.rebuild, step.least)
		require.NoError(t, err)
		require.Equal(t, step.want, n, step)
	}
}
