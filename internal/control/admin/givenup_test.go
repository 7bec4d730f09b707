package admin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
)

func TestTheFirstOfTwoRestoresIsFinishedToo(t *testing.T) {
	bubble.Run(t, testTheFirstOfTwoRestoresIsFinishedToo)
}

func testTheFirstOfTwoRestoresIsFinishedToo(t *testing.T) {
	bed, look := admintest.Start(t), admintest.Healthy("shop", "z0r0m0", "z1r0m0", "z2r0m0")
	var certificates []fleet.Certificate
	for g := fleet.Generation(1); g <= 2; g++ {
		gone := []fleet.VolumeID{fleet.NewVolumeID("shop", 10+uint32(g))}
		look.Record.Losses = append(look.Record.Losses, fleet.Loss{Opened: g, Override: g + 1, Voters: gone, Volumes: gone})
		certificates = append(certificates, fleet.Certificate{
			Cluster: "shop", Generation: g + 1, At: time.Now(), Case: fleet.Case{Opened: g}, Override: &fleet.Override{Cluster: "shop", Restore: true, At: time.Now()},
		})
	}
	bed.Add(look, certificates...)
	stored := backup.Cluster{Name: "shop", UID: look.Record.UID}
	finish := func(since time.Time) error { return bed.Server.FinishRestores(t.Context(), look.Record, since) }
	require.NoError(t, bed.Backups.NoteGivenUp(t.Context(), stored, 2))
	require.ErrorContains(t, finish(time.Time{}), "too few of its volumes")
	require.NoError(t, finish(time.Now().Add(time.Hour)), "it is too old to be undone")
	require.NoError(t, bed.Backups.NoteGivenUp(t.Context(), stored, 1))
	require.NoError(t, finish(time.Time{}))
}
