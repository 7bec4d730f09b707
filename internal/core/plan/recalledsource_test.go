package plan

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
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
	var result error
	if s.Cluster.Generation == abandoned {
		result = errors.New(s.last.Conclusion)
	}
	known.Bug{Name: "an abandoned override from a retired volume blocks", Symptom: "no sound volume holds what the override chose"}.Always(t, result)
}
