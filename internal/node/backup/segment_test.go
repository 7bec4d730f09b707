package backup

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASegmentThatWasStoredShortDoesNotHideItsRetry(t *testing.T) {
	f, c := newFaultyS3(t), Cluster{"shop", "u"}
	s := open(t, "s3://bucket"+f.query)
	f.set(func(_ http.ResponseWriter, r *http.Request) bool {
		switch key := strings.TrimPrefix(r.URL.Path, "/bucket/"); r.Method {
		case http.MethodPut:
			f.objects[key] = []byte("cut")
		case http.MethodDelete:
			delete(f.objects, key)
		default:
			return false
		}
		return true
	})
	require.ErrorIs(t, s.PutSegment(t.Context(), c, &Segment{Last: at(1, 5)}, Contents{}), errWrongSize)
	f.set(nil)
	require.NoError(t, s.PutSegment(t.Context(), c, &Segment{Last: at(1, 9)}, Contents{}))
	history, err := s.History(t.Context(), c, nil)
	require.NoError(t, err)
	require.NotEmpty(t, history[0].Segments)
	for _, g := range history[0].Segments {
		_, err := s.ReadSegment(t.Context(), c, g)
		require.NoError(t, err)
	}
}
