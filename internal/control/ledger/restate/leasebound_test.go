package restate

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/platform/orchestrator"
)

func TestAVolumeThatReturnsLowersNoBoundOnLeases(t *testing.T) {
	left, later := running(1, 3), running(2, 3)
	left.LeaseBound, later.LeaseBound = fleet.LeaseBound{Longest: time.Hour, Known: true}, fleet.LeaseBound{Longest: time.Minute, Known: true}
	c := with(left, Findings{Volumes: []Finding{noted(holding(1, 2, 3), later), unread(2), unread(3)}})
	require.Equal(t, time.Hour, c.LeaseBound.Longest)
}

type emptySite struct{ orchestrator.Scheduler }

func (emptySite) Volumes(context.Context) ([]scheduling.Volume, error)   { return nil, nil }
func (emptySite) Machines(context.Context) ([]scheduling.Machine, error) { return nil, nil }

func TestALaterSurveyKeepsTheBoundsThatTheStoreGave(t *testing.T) {
	bounds := map[fleet.ClusterUID]time.Duration{uid: time.Hour}
	earlier := Survey{Clusters: map[fleet.ClusterName]Findings{"shop": {LeaseBounds: bounds}}}
	later, err := Surveyor{Scheduler: emptySite{}}.Survey(t.Context(), []fleet.ClusterName{"shop"}, earlier)
	require.NoError(t, err)
	require.Equal(t, bounds, later.Clusters["shop"].LeaseBounds)
}

// Only the store is sure to have each raise. An override must not wait out a bound that may be too low.
func TestABoundOnLeasesIsNotKnownWithoutTheStore(t *testing.T) {
	left := running(1, 3)
	left.LeaseBound = fleet.LeaseBound{Longest: time.Minute, Known: true}
	for _, away := range []bool{false, true} {
		c := with(left, Findings{Volumes: []Finding{holding(1, 1, 3), unread(2), unread(3)}, StoreUnread: away})
		refusal := new(fleet.Override).AwaitLeases(c.LeaseBound, nil)
		require.Equal(t, away, refusal != nil, "whether it needs --revoke-leases")
	}
}
