package plan

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
)

func TestAnOverrideFromARetiredVolumeIsTriedAgainIfItFailsBeforeTheRewrite(t *testing.T) {
	s := replaced()
	s.next()
	require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true}))
	s.next()
	require.Equal(t, vol(4), s.last.Certificate.Origin.Source)

	s.Cluster.Phase = fleet.Closing
	s.see(4, func(v *Seen) { v.Testimony.SealedThrough = s.Cluster.Generation })
	s.next()
	var result error
	if s.last.Certificate == nil {
		require.Equal(t, vol(4), s.Cluster.Blocked.Source)
		result = errors.New(s.Cluster.Blocked.Why)
	}
	known.Bug{Name: "an override from a retired volume must be given again", Symptom: "no sound volume holds what the override chose"}.Always(t, result)
}
