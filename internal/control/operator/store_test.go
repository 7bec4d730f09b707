package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAYoungFleetOfTheFirstReleaseMarksNoMissingMount(t *testing.T) {
	first, later := fleet.NewCluster("first", fleet.Spec{}), fleet.NewCluster("later", fleet.Spec{})
	later.Made = 1
	require.False(t, hasHadNoStore(fleet.Settings{}, []fleet.Cluster{later, first}))
	require.False(t, hasHadNoStore(fleet.Settings{MarkedStores: []string{"another URL"}}, nil))
	require.True(t, hasHadNoStore(fleet.Settings{}, []fleet.Cluster{later}), "its store came late")
}
