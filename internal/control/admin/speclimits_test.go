package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestLimitsMustBeInRangeAndWaitForTheFleetsVersion(t *testing.T) {
	spec := fleet.Spec{Name: "c", Members: 3}
	require.NoError(t, checkVersion(fleet.Version01, spec))
	spec.Limits.Watches = 1
	require.ErrorContains(t, checkVersion(fleet.Version01, spec), "upgrade finish")
	require.NoError(t, checkVersion(fleet.Version02, spec))
	spec.Limits.Watches = -1
	require.ErrorContains(t, checkSpec(spec, fleet.Spec{}), "limits.watches must be from 1 to")
}
