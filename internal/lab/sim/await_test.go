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
