package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
)

func TestATimelineIsKeptOnlyBesideItsCertificate(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		s, ctx := running(t, 1).stores[0], t.Context()
		r, err := s.Put(ctx, newRecord("a"), &fleet.Certificate{Cluster: "a", Generation: 2})
		require.NoError(t, err)
		requireKept := func(of *fleet.Cluster, want ...fleet.Timeline) {
			t.Helper()
			kept, err := s.Timelines(ctx, of)
			require.NoError(t, err)
			require.ElementsMatch(t, want, kept)
		}
		first := fleet.Timeline{UID: r.UID, Generation: 2, By: "op0"}
		for _, timeline := range []fleet.Timeline{first, {UID: r.UID, Generation: 2, By: "op1"}, {UID: r.UID, Generation: 3}} {
			require.NoError(t, s.PutTimeline(ctx, "a", timeline))
		}
		requireKept(&r.Cluster, first)
		requireKept(&fleet.Cluster{UID: "a namesake", Spec: r.Spec})

		require.NoError(t, s.Delete(ctx, r))
		require.NoError(t, s.PutTimeline(ctx, "a", first))
		requireKept(&r.Cluster)
	})
}
