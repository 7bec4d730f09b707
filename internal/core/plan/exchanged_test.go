package plan

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
)

// The order was to destroy this cluster's data, and the volume has another tenant's.
func TestADeletionSparesAKeptVolumeWithAnotherClustersData(t *testing.T) {
	s := healthy(3)
	s.retired(9, nil)
	s.see(9, func(v *Seen) {
		v.Agent.Identity = fleet.Identity{UID: "other", Volume: "b.1", Member: fleet.NewMemberID(1, 1)}
	})
	s.next()
	require.True(t, s.Cluster.Retired[0].Keep)

	s.Cluster.Deleting = true
	var outcome error
	for range 10 {
		if slices.Contains(s.after(time.Minute), "delete c.9 on m4") {
			outcome = errors.New("another cluster's copy is destroyed")
		}
	}
	known.Bug{Name: "a kept volume goes with the cluster of its name", Symptom: "copy is destroyed"}.Always(t, outcome)
}
