package fleetfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestATenantsNamespaceDoesNotCountTowardANewName(t *testing.T) {
	name, ok := fleet.InNamespace("team", strings.Repeat("a", MaxNameLength))
	require.True(t, ok)
	require.Len(t, name, maxStoredName)
	require.NoError(t, CheckNewName(name))
	require.Error(t, CheckNewName(fleet.ClusterName(strings.Repeat("a", MaxNameLength+1))))
}
