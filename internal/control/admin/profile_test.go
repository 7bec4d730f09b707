package admin_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestOnlyAnAdminMayProfileAnOperator(t *testing.T) {
	bubble.Run(t, testOnlyAnAdminMayProfileAnOperator)
}

func testOnlyAnAdminMayProfileAnOperator(t *testing.T) {
	bed := admintest.Start(t)
	for role, want := range map[pki.Role]int{pki.Admin: http.StatusOK, pki.Viewer: http.StatusForbidden, pki.Agent: http.StatusForbidden} {
		response, err := rpc.NewClient(bed.Credentials(role, "someone"), pki.Operator).Get("https://" + bed.Address + "/debug/pprof/heap")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, want, response.StatusCode, role)
	}
}
