package admin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin"
	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/fleetfile"
	"requorum/internal/wire/pki"
)

func TestOnlyAClusterThatHasANumberBeyondItsLimitsMayKeepIt(t *testing.T) {
	bed := admintest.Start(t)
	operator := admin.Server{Deps: admin.Deps{Store: bed.Store, Backups: bed.Backups}}
	for field, spec := range map[string]fleet.Spec{
		"priority": {Priority: 99_999_999}, "retention": {Retention: time.Millisecond},
		"quota": {Tuning: fleet.Tuning{QuotaBytes: 500 << 10}}, "compaction": {Tuning: fleet.Tuning{Compaction: 9000 * time.Hour}},
		"maxRequest": {Tuning: fleet.Tuning{RequestBytes: 1}}, "watchProgress": {Tuning: fleet.Tuning{WatchProgress: 2 * time.Hour}},
	} {
		spec.Name, spec.Members = fleet.ClusterName("c"+field[:3]), 3
		dryRun := func(spec fleet.Spec) error {
			_, err := call(t, bed, pki.Admin, api.Apply, api.ApplyRequest{Specs: []fleet.Spec{spec}, DryRun: true})
			return err
		}
		require.ErrorContains(t, dryRun(spec), field+" must be from")
		require.ErrorContains(t, operator.CheckAdoptee(t.Context(), spec, 1), field+" must be from")

		stored := admintest.Healthy(spec.Name, "z0r0m0", "z1r0m0", "z2r0m0")
		stored.Record.Spec = spec
		bed.Add(stored)
		require.NoError(t, dryRun(spec), field)
		require.NoError(t, dryRun(fleetfile.Nearest(spec)), field)
		require.Equal(t, fleetfile.Written(fleetfile.Nearest(spec)), fleetfile.Written(spec))
	}
}
