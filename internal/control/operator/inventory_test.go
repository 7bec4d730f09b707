package operator

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/platform/orchestrator"
)

// listing is a scheduler that can only be read.
type listing struct {
	orchestrator.Scheduler
	volumes []scheduling.Volume
	// unlisted exist all the same.
	unlisted map[fleet.VolumeID]scheduling.Volume
}

func (l *listing) Volume(_ context.Context, id fleet.VolumeID) (scheduling.Volume, error) {
	if v, exists := l.unlisted[id]; exists {
		return v, nil
	}
	return scheduling.Volume{ID: id, Version: 9, Status: scheduling.Gone}, nil
}

// Watch has its follower list everything each time, so that the tests can change what is listed.
func (l *listing) Watch(context.Context, orchestrator.Mark) (orchestrator.Changes, error) {
	return orchestrator.Changes{Lost: true}, nil
}

func (in *inventory) list(ctx context.Context) error {
	if err := in.follow(ctx, func() {}); err != nil {
		return err
	}
	return in.square(ctx)
}

func noRecords(func(*ledger.Record) bool) {}

func TestAVolumeThatIsMissingFromAListingIsNotTherebyDestroyed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		on := func(id fleet.VolumeID) scheduling.Volume {
			return scheduling.Volume{ID: id, Version: 1, Status: scheduling.Available, Machine: "m"}
		}
		record := &ledger.Record{Cluster: fleet.Cluster{
			State: fleet.State{Members: []fleet.Member{{Volume: "a.1"}, {Volume: "a.2"}, {Volume: "a.3"}, {Volume: "a.4", Fresh: true}}, Retired: []fleet.Retired{{Volume: "a.5"}}},
		}}
		scheduler := &listing{volumes: []scheduling.Volume{on("a.1"), on("a.3")}, unlisted: map[fleet.VolumeID]scheduling.Volume{"a.1": on("a.1"), "a.2": on("a.2")}}
		in := newInventory(scheduler, slices.Values([]*ledger.Record{record}), func(fleet.ClusterName) {})
		for range 3 * listLag / squareEvery {
			require.NoError(t, in.list(t.Context()))
			scheduler.volumes = nil
			require.Equal(t, on("a.1"), in.volume("a.1"))
			require.NotEqual(t, scheduling.Gone, in.volume("a.2").Status)
			time.Sleep(squareEvery)
		}
		require.Equal(t, on("a.2"), in.volume("a.2"))
		require.Equal(t, scheduling.Gone, in.volume("a.3").Status)
		require.Zero(t, in.volume("a.4"), "it is still to be created")
		require.Equal(t, scheduling.Gone, in.volume("a.5").Status)
		require.Equal(t, 2, in.attached["m"])
	})
}

func (l *listing) Volumes(context.Context) ([]scheduling.Volume, error) { return l.volumes, nil }

func (l *listing) Machines(context.Context) ([]scheduling.Machine, error) { return nil, nil }

func TestAVolumeThatLeavesTheListingStopsTakingRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		on := func(id fleet.VolumeID) scheduling.Volume {
			return scheduling.Volume{ID: id, Version: 1, Machine: "m"}
		}
		scheduler := &listing{volumes: []scheduling.Volume{on("a.1"), on("b.1")}}
		in := newInventory(scheduler, noRecords, func(fleet.ClusterName) {})
		require.NoError(t, in.list(t.Context()))
		time.Sleep(2 * listLag)
		scheduler.volumes = scheduler.volumes[1:]
		in.learn(on("c.1")) // too new for the listing
		require.NoError(t, in.list(t.Context()))
		require.Equal(t, 2, in.attached["m"])
		require.Zero(t, in.volume("a.1"))
		require.Equal(t, on("c.1"), in.volume("c.1"))
	})
}

// slowListing takes longer over its volumes than a listing is trusted, and then fails if told to.
type slowListing struct {
	listing
	err error
}

func (l *slowListing) Volumes(context.Context) ([]scheduling.Volume, error) {
	time.Sleep(listTrusted * 3 / 2)
	return nil, l.err
}

func TestASlowListingKeepsTheSchedulerInReachAndAFailedOneDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := new(slowListing)
		in := newInventory(scheduler, noRecords, func(fleet.ClusterName) {})
		freshLateInAListing := func() bool {
			fresh := make(chan bool, 1)
			time.AfterFunc(listTrusted+time.Second, func() { fresh <- in.fresh() })
			require.Equal(t, scheduler.err, in.list(t.Context()))
			return <-fresh
		}
		require.False(t, freshLateInAListing(), "it knows no volume yet")
		require.True(t, freshLateInAListing())
		scheduler.err = context.DeadlineExceeded
		require.True(t, freshLateInAListing())
		require.False(t, in.fresh())
		require.False(t, freshLateInAListing())
	})
}
