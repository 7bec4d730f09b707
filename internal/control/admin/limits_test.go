package admin_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin"
	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/room"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/api"
	"requorum/internal/wire/fleetfile"
	"requorum/internal/wire/pki"
)

func TestOnlyAClusterThatHasANumberBeyondItsLimitsMayKeepIt(t *testing.T) {
	bubble.Run(t, testOnlyAClusterThatHasANumberBeyondItsLimitsMayKeepIt)
}

func testOnlyAClusterThatHasANumberBeyondItsLimitsMayKeepIt(t *testing.T) {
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

func TestImportsAtOnceShareTheBytesThatAreLeft(t *testing.T) {
	bubble.Run(t, testImportsAtOnceShareTheBytesThatAreLeft)
}

func testImportsAtOnceShareTheBytesThatAreLeft(t *testing.T) {
	bed := admintest.Start(t)
	bed.See(func(view *api.Overview) {
		view.Machines = admintest.Machines(1, 1)
		for i := range view.Machines {
			view.Machines[i].Capacity = 100
			view.Machines[i].Room = room.Machine{Disk: room.Disk{Size: 10 << 30, Free: 10 << 30}, Memory: room.Memory{Size: 64 << 30, Free: 64 << 30}}
		}
	})
	var sends []func() error
	for i := range 5 {
		sends = append(sends, order(t, bed, api.Apply, applying(fleet.Spec{Name: fleet.ClusterName(fmt.Sprint("c", i)), Members: 3, Seed: &fleet.Backup{Bytes: 6 << 30}})))
	}
	var calls sync.WaitGroup
	for _, send := range sends {
		calls.Go(func() { t.Log(send()) })
	}
	calls.Wait()
	require.NoError(t, bed.Store.Sync(t.Context()))
	require.Len(t, bed.Store.All(), 1)
}
