package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhatOneClustersRetriesHoldLeavesRoomForTheOthers(t *testing.T) {
	s := newShares(limits{files: 1 << 20, bytes: ownBytes + 100<<20})
	charged := 0
	for s.charge("greedy", 1<<20) {
		charged++
	}
	require.Equal(t, 80, charged)
	_, admitted := s.take("other")
	require.True(t, admitted)
	require.True(t, s.charge("other", 10<<20))
	require.False(t, s.charge("other", 10<<20))
	require.True(t, s.charge("greedy", -charged<<20))
	require.True(t, s.charge("other", 10<<20))
}
