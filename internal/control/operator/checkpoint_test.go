package operator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/reconcile"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/pki"
)

func TestFloorsAreCheckpointedWhileClustersRecover(t *testing.T) {
	bubble.Parallel(t, testFloorsAreCheckpointedWhileClustersRecover)
}

func testFloorsAreCheckpointedWhileClustersRecover(t *testing.T) {
	bed := admintest.Start(t)
	o := &Operator{Config: Config{Credentials: bed.Credentials(pki.Operator, "op0")}, id: "op0", store: bed.Store}
	o.crew, o.hints, o.peers = newCrew(t.Context(), o), newHints(o, nil), newPeers(o)
	o.peers.alive = []fleet.OperatorID{o.id}
	r, err := o.store.Put(t.Context(), ledger.Record{Cluster: fleet.NewCluster("u", fleet.Spec{Name: "a"})}, nil)
	require.NoError(t, err)
	o.hints.mergeFloors(r.UID, fleet.Floors{1<<32 | 1: {Starts: 3}})

	// Repairs would wait for minutes behind so many.
	o.crew.turns.counts[reconcile.Down].Store(100_000)
	o.crew.turns.noteHurry()
	go o.checkpointFloors(t.Context())
	require.Eventually(t, func() bool {
		floors, err := o.store.Floors(t.Context(), r.UID)
		return err == nil && len(floors) == 1
	}, reconcile.CheckpointEvery, 10*time.Millisecond)
	require.True(t, o.crew.turns.hurrying())
}
