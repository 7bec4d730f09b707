package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// The source was no member of the generation that opened, and still holds the member that it once was.
func TestAnOverrideFromARetiredVolumeGoesOnAfterItsGenerationIsAbandoned(t *testing.T) {
	s := replaced()
	s.next()
	require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true}))
	source := s.Cluster.Override.Block.Source
	require.True(t, s.Cluster.HasRetired(source))
	seal := func(through fleet.Generation) {
		s.Volumes[source].Testimony.SealedThrough, s.Volumes[source].Agent.SealedThrough = through, through
	}
	seal(s.Cluster.Generation)
	s.next()
	require.NotNil(t, s.last.Certificate.Override)

	abandoned := s.Cluster.Generation
	s.Cluster.Close() // before the rewrite
	seal(abandoned)
	s.after(time.Minute)
	require.Greater(t, s.Cluster.Generation, abandoned, s.last.Conclusion)
	require.Equal(t, source, s.Cluster.Origin.Source)
	require.Equal(t, fleet.NewHistory, s.Cluster.Origin.Kind())
}
