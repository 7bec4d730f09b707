package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/ownca"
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

func TestAClientCAMustBeReadableAndWaitsForTheFleetsVersion(t *testing.T) {
	spec := fleet.Spec{Name: "c", Members: 3, ClientCA: fleet.ClientCA(ownca.New(t, "own").PEM())}
	require.NoError(t, checkSpec(spec, fleet.Spec{}))
	require.ErrorContains(t, checkVersion(fleet.Version01, spec), "upgrade finish")
	spec.ClientCA = spec.ClientCA[:100]
	require.ErrorContains(t, checkSpec(spec, fleet.Spec{}), "cut short")
}

func TestTheRetryingGatewayNeedsRoomAndWaitsForTheFleetsVersion(t *testing.T) {
	spec := fleet.Spec{Name: "c", Members: 3, Tuning: fleet.Tuning{Retry: true}}
	require.NoError(t, checkSpec(spec, fleet.Spec{}))
	require.ErrorContains(t, checkVersion(fleet.Version01, spec), "upgrade finish")
	require.NoError(t, checkVersion(fleet.Version02, spec))
	spec.Tuning.QuotaBytes = 100 << 20
	require.ErrorContains(t, checkSpec(spec, fleet.Spec{}), "at least 128 MiB")
}
