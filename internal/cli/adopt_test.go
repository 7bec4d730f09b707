package cli

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestOnlyASettingThatARepeatGivesMustBeTheCopys(t *testing.T) {
	t.Parallel()
	copied := fleet.Spec{Name: "shop", Members: 3, Priority: 1, Tuning: fleet.Tuning{QuotaBytes: 1 << 30}, Seed: new(fleet.Backup)}
	has := func(members int, tuning fleet.Tuning) bool {
		return hasSettings(copied, fleet.Spec{Name: "shop", Members: members, Tuning: tuning})
	}
	require.True(t, has(0, fleet.Tuning{}))
	require.True(t, has(3, copied.Tuning))
	require.False(t, has(5, copied.Tuning))
	require.False(t, has(3, fleet.Tuning{QuotaBytes: 2 << 30}))
	require.False(t, has(3, fleet.Tuning{Compaction: time.Hour}))
}

// The operators show an adoption's cause only to an admin.
func TestAdoptStatusAsksWithTheMostPrivilege(t *testing.T) {
	bubble.Run(t, testAdoptStatusAsksWithTheMostPrivilege)
}

func testAdoptStatusAsksWithTheMostPrivilege(t *testing.T) {
	o := newOnCall(t)
	api.ListAdoptions.Handle(o.Mux, func(ctx context.Context, _ []fleet.ClusterName) ([]api.Adoption, error) {
		return []api.Adoption{{Name: "shop", From: []string{"old"}, Cause: fleet.Refuse(fleet.Diverged, "told to %s", rpc.Caller(ctx).Role)}}, nil
	})
	founder, viewer := t.TempDir(), t.TempDir()
	require.NoError(t, access.Write(founder, []string{o.Address}, o.Authority, "eve")) // as `init` does
	require.NoError(t, access.WriteRoles(viewer, []string{o.Address}, o.Authority, "vera", pki.Viewer))
	for dir, role := range map[string]pki.Role{founder: pki.Admin, viewer: pki.Viewer} {
		o.Dir = dir
		require.Contains(t, o.run(0, "adopt", "status"), "told to "+string(role))
	}
}
