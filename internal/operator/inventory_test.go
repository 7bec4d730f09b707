package operator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
)

// listing is a scheduler that can only be read.
type listing struct {
	orchestrator.Scheduler
	volumes []orchestrator.Volume
}

func (l *listing) Volumes(context.Context) ([]orchestrator.Volume, error) { return l.volumes, nil }

func (l *listing) Machines(context.Context) ([]orchestrator.Machine, error) { return nil, nil }

func TestAVolumeThatLeavesTheListingStopsTakingRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		on := func(id fleet.VolumeID) orchestrator.Volume {
			return orchestrator.Volume{ID: id, Version: 1, Machine: "m"}
		}
		scheduler := &listing{volumes: []orchestrator.Volume{on("a.1"), on("b.1")}}
		in := newInventory(scheduler, func(fleet.ClusterName) {})
		require.NoError(t, in.list(t.Context()))
		time.Sleep(2 * listLag)
		scheduler.volumes = scheduler.volumes[1:]
		in.learn(on("c.1")) // too new for the listing
		require.NoError(t, in.list(t.Context()))
		require.Equal(t, 2, in.attached["m"])
		require.Equal(t, orchestrator.Gone, in.volume("a.1").Status)
		require.Equal(t, on("c.1"), in.volume("c.1"))
	})
}

// slowListing takes longer over its volumes than a listing is trusted, and then fails if told to.
type slowListing struct {
	listing
	err error
}

func (l *slowListing) Volumes(context.Context) ([]orchestrator.Volume, error) {
	time.Sleep(listTrusted * 3 / 2)
	return nil, l.err
}

func TestASlowListingKeepsTheSchedulerInReachAndAFailedOneDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := new(slowListing)
		in := newInventory(scheduler, func(fleet.ClusterName) {})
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
