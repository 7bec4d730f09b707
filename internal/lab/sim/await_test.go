package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

func TestUpWaitsForEachRecordedClusterByName(t *testing.T) {
	take := func(seen ...fleet.ClusterName) error {
		var view []message.Summary
		for _, name := range seen {
			view = append(view, message.Summary{Name: name, State: message.Healthy})
		}
		return new(census).take([]fleet.ClusterName{"a", "b"}, view, time.Now())
	}
	require.Error(t, take())
	require.Error(t, take("a", "deleted"))
	require.NoError(t, take("b", "a"))
}

func TestUpNamesAPauseAndDoesNotWaitItOut(t *testing.T) {
	for _, c := range []census{{paused: map[fleet.ClusterName]fleet.Pause{"a": {}, "b": {}}}, {fleetPaused: true}} {
		names, began := []fleet.ClusterName{"a", "b"}, time.Now()
		view := []message.Summary{{Name: "a", State: message.Recovering}, {Name: "b", State: message.Healthy}}
		require.ErrorIs(t, c.take(names, view, began), errProgress)
		err := c.take(names, view, began.Add(blockedFor+time.Second))
		require.ErrorIs(t, err, errAiling)
		require.Regexp(t, `a is Recovering .* is paused, which .requorum resume`, err.Error())
	}
}
