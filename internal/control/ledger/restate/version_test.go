package restate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestOneCopyOfTheFleetsOwnRecordsShowsItsVersion(t *testing.T) {
	old, raised := &fleet.RecordCopy{Fleet: "f"}, &fleet.RecordCopy{Fleet: "f", FleetVersion: fleet.Version02}
	foreign := &fleet.RecordCopy{Fleet: "another", FleetVersion: fleet.Version02}
	versionWith := func(onVolume, inStore *fleet.RecordCopy) fleet.Version {
		found := Findings{Fleet: "f", Volumes: []Finding{{Copy: old}, {Copy: onVolume}, {}}, Stored: []Stored{{Copy: inStore}}}
		return Survey{Clusters: map[fleet.ClusterName]Findings{"shop": found}}.FleetVersion()
	}
	require.Equal(t, fleet.Version01, versionWith(old, nil))
	require.Equal(t, fleet.Version02, versionWith(raised, old))
	require.Equal(t, fleet.Version02, versionWith(nil, raised))
	require.Equal(t, fleet.Version01, versionWith(foreign, foreign), "another fleet that shares the store must not end this one's way back")
}
