package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/memblob"

	"requorum/internal/core/fleet"
)

// An upload of a segment does not ask a bucket for its mark.
func TestSegmentsAloneMakeNoStoreOfAPlace(t *testing.T) {
	s, c := openUnmarked(t, t.TempDir()), Cluster{"shop", "u"}
	require.NoError(t, s.write(founding(t.Context()), Segment{Last: at(1, 2), At: time.Now()}.key(c), []byte("x")))
	_, err := s.Clusters(t.Context())
	require.ErrorContains(t, err, "may not be mounted")

	require.NoError(t, s.Mark(t.Context()))
	found, err := s.Clusters(t.Context())
	require.NoError(t, err)
	require.Equal(t, []Cluster{c}, found)
}

func TestStrayObjectsAreNoClusters(t *testing.T) {
	s, ctx := &Store{bucket: memblob.OpenBucket(nil)}, t.Context()
	require.NoError(t, s.Mark(ctx))
	c := Cluster{"shop", "u"}
	putAt(t, s, c, 1, 1, nil)
	for _, key := range []string{"/notes.txt", "//x.v1.json", "/.record", "My Notes/a/b.v1.json", "~log//x", "~log/shop//x", "shop//x.v1.json", "shop/.record", "shop/../x.v2.json"} {
		require.NoError(t, s.write(ctx, key, []byte("x")))
	}
	names, err := s.Names(ctx)
	require.NoError(t, err)
	require.Equal(t, map[fleet.ClusterName]bool{"shop": true}, names)
	clusters, err := s.Clusters(ctx)
	require.NoError(t, err)
	require.Equal(t, []Cluster{c}, clusters)
	holdings, err := s.Holdings(ctx, "shop")
	require.NoError(t, err)
	require.Len(t, holdings, 1)
}
