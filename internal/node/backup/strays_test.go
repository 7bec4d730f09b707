package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// An upload of a segment does not ask a bucket for its mark.
func TestSegmentsAloneMakeNoStoreOfAPlace(t *testing.T) {
	s, c := openUnmarked(t, t.TempDir()), Cluster{"shop", "u"}
	require.NoError(t, s.write(t.Context(), Segment{Last: at(1, 2), At: time.Now()}.key(c), []byte("x")))
	_, err := s.Clusters(t.Context())
	require.ErrorContains(t, err, "may not be mounted")

	require.NoError(t, s.Mark(t.Context()))
	found, err := s.Clusters(t.Context())
	require.NoError(t, err)
	require.Equal(t, []Cluster{c}, found)
}
